# A tree for costly links and silent failures

## Problem

The [first tree](spanning-tree.md) flooded all 20 links, which on field links costs 25 kB of handshakes
per device (computed) against a budget of 30 kB until the first model. Its leases and timeouts guessed
the depth from the fleet's size, so a line of 2,000 poles never bootstrapped. It found a dead root by
counting to infinity, which touches every link again, and it ran 249 censuses in 15 minutes without a quorum.

Figures are simulated with `benchmarks/radio/fleet_rounds.py` on wisun-150 unless marked.

## Choices

- **Children join before any tree exists.** Flooding a sparse overlay opens sessions one hop after
  another: 0.4 s times 200 hops (computed). It also leaves a dead relay's subtree unaware.
- **Levels that only fall**, instead of link reversal with rising depths. A rise must be told to all
  children, which then search too, at a handshake per candidate. Lowering the candidate's path uses only
  tree links, and cannot form a loop.
- **An orphan becomes a root at once**, instead of detaching its subtree. Terms rise only with a quorum,
  so a returning fragment no longer makes the whole fleet rebuild.
- **The root lists absent ranges.** Blind search must open every link in the end. The whole vote set is
  too large to broadcast, but indexes follow a Hilbert curve, so a missing region is a few ranges.
- **Sampled wakes.** Forwarding join counts above a threshold hides a share at each of 100 hops.
- **No lease, and no abandoned wave.** A flush follows the request down, so it is a local timeout at any depth.

On stream links the new tree was also faster: 14.9 and 12.4 s to a model against 24.6 and 18.8 s, and
692 and 638 against 801 and 754 µs of CPU per device-round (measured on a busy machine, alternating
commits `033b607` and `31346b8`, `benchmarks/time_to_model.py --devices 36000 --nodes 6`).

## Each mechanism by itself

`--devices 2000 --churn 0.3 --intervals 3`, seeds 0 and 1. The high churn stands in for a longer path.

| Without | Time to model | Median round | Fewest updates | Mean kB |
|---|---|---|---|---|
| Nothing | 50, 55 s | 53 s | 98.5% | 10.4 to 13.7 |
| Provisioned uplinks | 189, 196 s | 97 s | 45.3% | 12.9 to 22.2 |
| The early warning of a stall | 110, 80 s | 94 s | 85.1% | 10.3 to 12.4 |
| The probe before a reply | 46, 54 s | 51 s | 77.6% | 10.0 to 17.2 |
| Silence between rounds | 50, 55 s | 41 s | 98.6% | 11.8 to 48.0 |
| Reversals | 50, 55 s | 62 s | 98.1% | 10.4 to 27.9 |

Reversals acted in one of the two runs. They exist for a relay near the center whose neighbors are
nearly all its descendants. Killing the busiest relay during a collect wave lost over 5% of the updates
in 6 of 18 seeds when a parent counted as alive for 1 s, and in none at 0.3 s.

## Failures and wrong guesses

| Symptom | Cause | Change |
|---|---|---|
| Planned depth 28 at degree 200, where 6 hops suffice | Large subtrees filled the root's neighbors, and the rest formed chains | A level has at most twice the devices of the previous one: depth 13 |
| 164 s to a model at 4,000 devices | Wrong guess: that 13 s to give up a link is rare. Nearly every wave met a death | Act on a stall, and wait only for large subtrees: 78 s |
| 230 s without a root after a storm | Wrong guess: that each request gets a reply or a link failure. A candidate can die after its acknowledgment | Searches time out |
| Fragments changed trees repeatedly after a cut | They rejoined idle parts of their former tree, which had no root | A large fragment first verifies the path |
| A relay sent 95 kB in a round | Its children kept polling through the pause | A missing update of the watches |
| Subtrees stayed outside their own tree (campaign seed 1575; cyclic uplinks) | The parent ignored a join that the child had no reason to repeat | A beacon that names the parent always joins |
| A wave never ended (campaign seeds 70 and 4831) | A device waited for its former parent's beacon, and had moved back under it or got none; a clock jump postponed the flush | The parent is never awaited, a starting device answers, and the flush interval has a limit |
| Churn of over 100% an hour in the first rounds | Each epoch stood for 15 minutes | On radio, churn follows the clock |

Letting a dead root's successor skip its census was tried once and removed: its collect wave had to be
repeated, and the round took 115 s instead of 102 s.

## Not reached

[Rounds on radio](radio-rounds.md) continues from these figures.

- **Twice the floor** on deep meshes: 2.2 to 4.1 times. The floor omits the validation and save waves.
  On shallow meshes it is 5 to 6 times, since queues at the root outweigh the hops.
- **The busiest device.** Planned loads and moves limit most relays to two large children. One that carries
  8 clusters still sends about 40 kB at 6,000 devices, a third of it acknowledgments and probes, while the
  mean has fallen to 4.7 kB.
- **Twice the normal bytes in a storm:** up to 4 times, largely handshakes for repairs and extra waves.
- **A first round in 900 s with 24 clusters at horizon 96 on wisun-50** held at 2,000 devices, at about
  500 s, but the models were accurate only after round 2, at 1,184 s. Larger fleets were not run.

On 250 real nodes at 50 kbit/s, an unanswered invitation to a former uplink made one relay wait in every
wave: 197 s to a model at cb57e98, where the simulator gave 0.55 of that. With the fix, the same seed took
121 s, and 122 s simulated.
