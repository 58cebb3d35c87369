# The tree on imperfect radio

## Problem

With dead, poor and flapping links, staggered boots and churn, 12 runs at 500 and 2,000 devices gave one
device 5 rounds behind and two P4 violations. On the imperfect meshes, 92.5 to 100% of the versions were
saved, a first model took up to 1,140 s, rounds 71 to 127 s, and the mean device sent 14 to 20 kB. Without
planned uplinks, a first model on good links took 122 s instead of 42 s.

All figures are simulated. [The last section](#figures-at-commit-07684d0f) has the current ones, and
[fewer rules in the mesh layer](mesh-rules.md) continues this entry.

## Causes, in the order found

Each came from the message log of a device that lagged, or from the devices that a collect wave missed.

| Cause | Change | Effect |
|---|---|---|
| Every check-in returned to the planned uplink, however poor | Path costs from retries and stalls | Rounds of 38 to 62 s, and 10.6 to 14.7 kB (6 runs) |
| A link failed between the check-in and the wave. The child noticed after the round, so its own cost never rose. One device missed 4 collect waves in a row | The child probes once the wave is 3 s late, and counts a reset by its peer as a stall | See the ablation |
| Only a collect wave carried a join. A device on a poor link voted for 3 proposals and was still uncounted | `device/join_retry.py` | Serves within 3 rounds although all of its collect answers are lost (a test) |
| The last devices of a rollout waited a whole interval | A quarter interval after a round that 3% joined | 720 to 840 s became 60 to 240 s (6 runs, with the next row) |
| Without uplinks, each local minimum of the index became a root, and merges reversed long paths | Solicit 3 neighbors, and become a root after a timeout that grows with the rank | 122 s became 44 s at 2,000 devices, for 7 kB more than with a plan |
| A fragment's only neighbor started later. The link's backoff had reached 1,536 s | A tree without a quorum probes its failed links every 160 s | 4 devices were 4 rounds behind in 1 of 13 runs; then none in 60 under those conditions |
| A first root paused for 900 s after a collect wave. Only a census enables wakes | That pause is limited to the grace period | 600 s to a model became 60 s in that seed |
| A new root's certification lost a witness, and was not repeated | The retry that follows a commit also precedes a proposal | It caused the only 2 unsaved versions in 40 runs |
| The root dropped the retry of a device that an undecided attempt had heard, and an orphan's retry was never sent | Keep it, and repeat it after a parent change | One device of 2,000 serves a round sooner, within P4 |
| A device missed 4 rounds in another tree, and then its first collect answer was lost | A device that was cut off retries at its first commit | 4 rounds behind in 1 of 8 runs with a storm and a cut; then in none of 12 |
| An early round ended a rollout's short interval | The short interval outlasts it | 840 s to a model became 180 s in that seed |
| A restart waited 25 round durations for its early round | A token bucket | At 1,000 devices, up to 589 s became 12 to 14 s, with restarts 5 minutes apart |

## Ablation

An earlier version of `experiments/mesh_ablation.py`, 300 devices. `feeders` has 5 seeds, the others 4. `line` has imperfect
links too, and `storm` good ones. Cells give the means of the median round and of the kB per interval. One
dead relay moves a mean by 5 s, and a later run of `feeders` with all rules gave 54 s, so only large
differences count. Removed rules were run before their removal.

| Without | `feeders` | `line` | `storm` | Decision |
|---|---|---|---|---|
| Nothing | 40 s, 12.4 | 93 s, 20.8 | 16 s, 13.7 | |
| Link costs | 85 s, 14.4 | | | Kept |
| The probe for a late wave | 62 s, 12.1; 99.2% saved | | | Kept |
| Repair holds | 47 s, 12.2; 99.2% saved | | | Kept |
| Early retries | 52 s, 12.8 | | | Kept |
| The load limit | 42 s, 11.7; busiest 7.0 instead of 6.1 times | | | Kept |
| Reversals | 45 s, 12.4 | 97 s, 20.4; 2% fewer updates | 16 s, 13.7 | Kept |
| The limit on the hop estimate's growth | 39 s, 12.4 | 90 s, 23.1 | 16 s, 13.4 | Kept, narrowly |
| A longer hold and parallel candidates for large subtrees | 38 s, 11.9; 432 instead of 234 s to a model | | | Candidates kept; one formula for holds |
| Faster polls after a loss of 4% | 67 s, 12.2 | | | Removed with the storm rule. This figure speaks for it, but rounds at 500 devices stayed at 39 to 55 s |
| Size thresholds for verifying a former tree | | 105 s, 19.7 | 16 s, 13.7 | Removed. Six elections and three root deaths took the same times |
| The probe before a reply | 44 s, 12.3 | 98 s, 21.3 | 15 s, 13.5 | Removed, and [later restored](large-radio-fleets.md#the-stall-at-400000-devices) for large subtrees |

The probe before a reply [once saved](sparse-tree.md) up to 20% of a round's updates. A collect wave that
loses a cluster's majority is now repeated. On a line of 600 with a reach of 6 and 40% churn an hour, 3
seeds had about 1% more updates with it. It cost six constants, a message type and a queue.

## Failures and wrong guesses

| Attempt | Result |
|---|---|
| The bucket pays only for an epoch's last attempt | A storm's next two intervals cost 25.5 and 15.8 kB instead of 10.1 and 9.4. Paying for all waves gives 9.1 and 9.4, and 15.7 and 8.9 in another seed |
| Detect a rollout by the growth of member counts | 930 and 960 s to a model in 2 of 13 runs. A first partition's counts are upper bounds |
| End the rollout once 99% have answered | 930 s: a few late boots and the churn together exceeded 1% |
| A wave awaits every solicited neighbor's beacon | Offers crossed or were lost, and first waves took 53 to 93 s. Invitations now expire |
| Keep searching for a parent after its link resumes | Rounds of 54 s against 53 s |
| Poll every √(roster) / 4 seconds before the first epoch (kept) | With 15% of the links down, 70 devices all serve after a median of 73 s instead of 326 s. A line of 1,000 sends 28.3 instead of 24.7 kB until its first model |

## Not reached

- **No device over 3 rounds behind, at 20,000 devices.** Before most changes to join retries, 114 devices on
  `feeders` had no version for over 3 rounds. The limit of 16 retries per relay and wave is the likely cause,
  and is now 256. That run has not been repeated.
- **Bytes in small fleets.** 120 devices on `streets` with a storm and a cut send 18 to 23 kB.
- **Half the constants and link-mode branches.** `mesh/` went from 98 module constants to 83, and 8 more
  values are attributes of the two cadences. Lines that name `has_field_links` there and in `device/` went
  from 47 to 42. The first approach, one rule for both link types, worked for verification, holds and
  backoff. The second, a class per link type, removed branches and no constants. Costs and solicitation
  added about 500 lines.
- **One rule for partial answers.** Vote batches, survey batches, the sweep and pipelined sums are unchanged.
- **Poor links in the tree.** 12 to 18% of the tree's links still lose over 10% of their long packets. A
  leaf sends too few of those to measure it.
- On `line`, 98% of the versions are saved, and the mean device sends 21 kB.

## Figures at commit 07684d0f

#### Imperfect links

Simulated on four pole meshes with dead, poor and flapping links, with 20 seeds
per mesh and size. Devices boot over 30 minutes, and 5% an hour restart, lose their disk or are replaced.
Times to model are the worst run's, from the last boot. Ranges span the meshes' means.

```sh
python -m benchmarks.radio_field --devices 500 2000 --first-seed 201 --seeds 20 \
    --conditions boot+churn boot+churn+storm+cut
python -m benchmarks.radio_field --devices 500 2000 --first-seed 201 --seeds 20 \
    --conditions churn churn+unplanned --intervals 0
```

| Figure | Target | 500 devices | 2,000 devices |
|---|---|---|---|
| Connected devices over 3 rounds behind | 0 | 0 | 0 |
| The same with a storm and a cut | 0 | 0 | 0 |
| Versions saved; with a storm and a cut | 99%; 97% | 100.0%; 98.8 to 100.0% | 100.0%; 99.4 to 100.0% |
| Time to model | 600 s | 343 s | 389 s |
| Median round | | 28 to 38 s | 44 to 63 s |
| Mean kB per 15 minutes, without signed enrollments | 12 | 8.8 to 10.2 | 8.7 to 10.1 |
| The same with a storm and a cut | | 13.1 to 15.8 | 13.3 to 17.3 |
| Time to model without planned uplinks over that with them, all booting at once: worst runs | 1.5 | 0.87 to 1.14 | 0.72 to 1.14; on `feeders` over 1.27 |

The table is from release 0.3.0. Its slowest case, `feeders` without uplinks and seed 205, has a model after 245 s with 0.4.0.
Seed 114 of `bridges` with 2,000 devices, a storm and a cut is a hard case outside these seeds.
It has no device over 3 rounds behind.
Benchmarks has larger fleets.
The journal has each rule's contribution.

#### Good links

Simulated with `python benchmarks/radio/fleet_rounds.py ARGUMENTS`, before devices sampled their links: one seed, `wisun-150` and 5% churn an hour unless
given. Bytes are the mean per device and 15 minutes, with headers and handshakes; `--list-messages` splits
them by cause. Benchmarks has the figures for 400,000 devices.

The floor is a computed lower bound for any protocol that crosses the mesh 9 times and forwards whole
packets. Seven traversals span the nearest 99% of the devices, and the last proposal and its votes 50%.
Each hop costs its latency and one packet's airtime. The floor omits handshakes, queues, loss, disks,
computation and validation, which dominate on shallow meshes.

| Arguments | Time to model | Floor | Round | Mean kB | Busiest over mean |
|---|---|---|---|---|---|
| `--devices 250 --intervals 4` | 24 s | 4 s | 11 to 12 s | 6.3 to 7.4 | 3.9 to 4.6 |
| The same with `--link-profile wisun-50` | 86 s | 7 s | 41 to 52 s | 10.5 to 12.2 | 4.2 to 4.8 |
| `--devices 2000 --intervals 4` | 38 s | 11 s | 18 to 24 s | 5.0 to 6.9 | 6.7 to 8.0 |
| `--devices 4000 --link-profile wisun-50 --intervals 2` | 156 s | 26 s | 73 and 106 s | 8.5 and 10.2 | 7.5 to 7.6 |
| `--devices 2000 --fault storm --intervals 5` | 38 s | 11 s | 100 s in the storm; then 23 to 26 s | 11.1; then 6.1 to 11.6 | 7 to 10 |
| `--devices 500 --link-profile wisun-150-flapping --intervals 4` | 95 s | 6 s | 56 to 70 s | 12.6 to 14.6 | 4.6 to 5.3 |

| With `--devices 2000 --intervals 0` | Time to model | Floor |
|---|---|---|
| `--line-reach 1 --churn 0 --nodes 400` | 1,694 s | 765 s |
| `--line-reach 3 --nodes 400` | 730 s | 255 s |
| `--degree 3 --nodes 400` | 143 s | 78 s |
| `--degree 200` | 34 s | 3.3 s |
| `--message-loss 0.05` | 64 s | 11 s |
| Without planned uplinks (`python experiments/radio_variants.py no-uplinks`), seeds 0 to 2 | 0.93 to 1.07 times that with them | |

After a silent 60/40 cut of 200 devices with rounds of 20 s, the side without the proposer has a root in
13 to 40 s (`python benchmarks/radio/radio_election.py`, 6 seeds).

Limits:

- Relays near the root send a sum per cluster and the largest vote sets, so the busiest device exceeds 5
  times the mean in all but small fleets.
- Contact costs bytes that the tables above omit. With 20 neighbors, a restart costs
  them and the device about 50 kB together. The journal has the other cases.
- Uplinks are planned once, and `meshfl device replace` keeps them. After half of the devices were revoked
  and others enrolled (`--fault replacement`), rounds take 1.4 times as long.
- A sample misses a link that flaps, and often one that loses under 30% of the long packets. So the first rounds on
  imperfect links are slower than later ones, and than those with a survey.
- Where all links lose 10% of their frames, as on `wisun-50`, the samples find nothing better and only cost time. A survey that
  gives all links the same `loss` avoids them.
