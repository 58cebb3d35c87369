# Fewer rules in the mesh layer

## Problem

`mesh/` had 84 module constants, most of them for one case, and 42 lines there and in `device/` named the link
type. The aim was 48 and 25, half of release 0.2.0. On the testbed with 15% of the links down, one run of five
took 137 s against a target of 120 s. This entry continues [the tree on imperfect radio](imperfect-radio.md).

Figures are simulated unless marked. The small cases are noisy: the standard error of a mean round is 1 to 2 s on
*imperfect*, and that of the bytes 0.3 kB there and 1.4 kB on *line*.

| Case | Runs |
|---|---|
| imperfect | `benchmarks.radio_field`, four meshes, 200 or 250 devices, `boot+churn`, 12 or 16 runs |
| line | The same links on a line of 200 devices, `churn`, 5 or 12 runs |
| slow | 200 devices on `wisun-50`, 5 runs |
| outage | The testbed's 70 devices and link draws in the simulator, until all serve, 40 seeds |
| election | `benchmarks/radio_election.py` with 150 devices, 8 seeds |

## The slow step on the testbed

The simulator reproduced it: 9 of 40 *outage* runs took over 120 s, and two over 340 s.

| Cause | Change | Mean; runs over 120 s |
|---|---|---|
| | | 103 s; 9 |
| A device that had no tree yet did not watch its parent. It gave a silent uplink up after 22 s instead of 10, and never noticed that its parent had given it up | The new failure detector covers every state | 74 s; 1 to 3 |
| One wave that lost its votes restarted the grace period, and cost a census | The first root repeats the collect wave | 74 s; 7 of 120. No gain is shown, since the case is rare |
| A lossy link had one more attempt before it stalled, and so did every new link | Removed | 63 s; 0 |

The extra attempt was meant to prevent false stalls. Without it, *slow* has rounds of 42 instead of 38 s, and of 39 s once
early retries follow the link's cost.

## What one rule replaced

Rows are in the order built, and each is compared with the code before it.

| One rule | It replaces | Constants | Effect |
|---|---|---|---|
| A timeout per tree link, from the subtree's height and size and the roster | Separate intervals for pending children, polls, large subtrees and new fleets; two timers of the check-in; the formulas for holds and overdue waves | 11 to 4 | *imperfect*: rounds of 25 instead of 33 s, the longest 37 instead of 79 s, 0.5 kB more |
| An orphan asks 3 more candidates after each refusal or silence | One fan-out per link type, and parallel searches for large subtrees and children of the root | 7 to 3 | *election*: 20 instead of 41 s. *imperfect* and *line* unchanged |
| One backoff, which triples | A factor per link type, the end time of a rollout, the bucket's own size, the limit on the hop estimate's growth | 4 to 1 | An early round no longer ends a rollout's short interval, which once delayed a first model to 630 s. The CI case `streets` takes at most 253 s over 15 seeds |
| A link's cost decides whether it retries early, and a stall costs a retry per packet | A counter of recent losses; two thresholds | 3 fewer | *slow*: 39 instead of 42 s |
| A neighbor that never answered is probed on demand | Probes with backoff, 3 times as rare | 2 fewer | *imperfect*: 10.3 instead of 11.9 kB, the same rounds |
| On stream links, every device returns to its uplinks | The flood of a new tree (`experiments/tree_flood.patch`) | 3 fewer | See below |

A probe of a neighbor that was never heard is a handshake. After a staggered rollout, each device opened about two
sessions that it never used. Three things depended on those probes, and tests found each: a fragment whose search was
suppressed, the discovery of a fork after both ends had restarted, and stream links under injected loss.

The flood never started in 6 runs of 60 to 150 epochs at 20% churn an hour, with or without a plan, since elections and
centering lower the tree first. Without a plan, 500 devices were 28 to 61 hops high. They are 24 to 31 now that
a device treats its neighbors with a lower index as uplinks to return to.

The token bucket used to allow an early round whenever it had no debt. Such a round precedes the check-in, so on a deep
tree it missed a quarter of the fleet. It must now hold the round's cost.

## Two devices that lagged

Both appeared in 16 runs of 200 devices after these changes. Each has a test.

| Cause | Change |
|---|---|
| A pause of 729 s ended after 20 s. The link failed then, and the child stayed idle through four rounds. Tripling had made the parent's probes rarer | The parent probes a lost child in each wave until the end of the pause that the child knows |
| A join arrived just before the last timeout of an older message. The parent reset the link, and the child, which had never heard it, saw no reset. Its probes were acknowledged for ever | A peer's first packet resets the timeouts, and a device repeats its join every 160 s until a wave arrives |

## Ablation

`python -m experiments.mesh_ablation --seeds 12`, at f303f76. Cells give the means of the median round in seconds, the kB per
interval and the percentage of the fleet in each update. Differences of 3 s, 1.5 kB or 1 point are noise.

| Without | `feeders` | `line` | `flapping` | `storm` | Verdict |
|---|---|---|---|---|---|
| Nothing | 28, 10.7, 98 | 59, 16.7, 98 | 34, 19.0, 94 | 24, 15.6, 80 |  |
| Link costs | 48, 12.7, 97 | 85, 22.6, 95 | 32, 18.4, 92 | 34, 16.4, 79 | Pays |
| Moves to a better parent | 32, 10.5, 98 | 64, 17.4, 97 | 31, 18.2, 93 | 24, 15.6, 80 | Pays on the deep meshes |
| The child's check-in and late probes | 27, 11.1, 95 | 62, 19.1, 96 | 30, 18.2, 88 | 25, 16.6, 77 | Pays |
| The parent's probes of silent children | 30, 10.5, 98 | 60, 17.9, 97 | 35, 18.0, 90 | 24, 15.4, 80 | Pays on `flapping`, which saves only 98.6% without |
| The search in a long pause | 31, 13.1, 96 | 59, 16.7, 97 | 33, 19.0, 94 | 24, 15.6, 80 | Pays: on `feeders`, 1.2 devices a run lag, and a model takes 504 instead of 104 s |
| An orphan's probes of failed links |  | 58, 16.6, 98 | 33, 19.6, 93 | 23, 15.2, 79 | No gain is shown. Kept, since nothing else probes a neighbor that never answered |
| The fan-out of a search |  | 61, 17.6, 98 | 34, 17.5, 95 | 25, 15.7, 81 | No gain is shown here; it was built for elections |
| Reversals |  | 58, 17.5, 96 | 34, 19.1, 94 | 25, 15.8, 80 | Pays slightly on `line` |
| The load limit |  | 58, 16.7, 98 | 36, 15.5, 94 | 20, 15.3, 80 | It costs bytes on `flapping`, and lowers the busiest device there and in `storm` by 5 to 7% |
| Repair holds |  | 56, 19.1, 97 | 29, 21.2, 90 | 20, 16.8, 79 | Pays |
| Early retries |  | 57, 17.9, 96 | 30, 17.9, 96 | 22, 16.1, 79 | Pays on `line` and on `wisun-50`, and costs on `flapping` |
| Short intervals |  | 60, 16.0, 98 | 35, 16.8, 93 | 25, 14.1, 81 | Pays: `storm` saves 97.8% without |

## Slow first models in larger batches

Found in 120 runs of 300 devices and in 32 fleets of 2,000, which had no lagging device.

| Run | Cause | Change | Time to model |
|---|---|---|---|
| `feeders`, 300, seed 214 | A tree in a pause of 900 s absorbed most of the fleet, and only one wake reached its root. Probably the connecting device had seen the last census before, so nobody below it got one | A device that has had no wave for 160 s after entering a tree wakes the root | 608 s; then a first model before the last boot |
| `bridges`, 2,000, seed 630 | The root's only link to the fleet carried censuses and lost collect answers. The device below it had only descendants as candidates, and returned after each stall | A device with two thirds of the fleet becomes the root at its link's second stall | 2,917 s; then 75 s |

A poor link with half of the fleet behind it is still kept, unless one of its lower end's neighbors has a better path.

## Failures and wrong guesses

| Attempt | Result |
|---|---|
| The passive end waits one repair time longer, instead of 1.3 times as long | *line*: 20.3 instead of 17.3 kB, and 93.5 instead of 97.5% of the updates. Reverted |
| A wave waits for 1% of the votes, as for updates | *line*: 20.3 instead of 18.3 kB. Reverted |
| No allowance for repairs in a wave's timeout | *line*: 93.5 instead of 97.5% of the updates. Reverted |
| A root without children verifies a former tree too (kept) | *line*: 20.3 instead of 20.1 kB |
| No early retries, which would remove two more constants | *slow*: rounds of 53 instead of 38 s. Elsewhere no loss, which exposed the extra attempt above |
| A poll time of 3 √(roster) | 0.5 kB less, but *outage* took 94 instead of 74 s |
| One backoff for all links that are down | 1 kB more, or after a change of its ceiling the same bytes, only later |
| The first delay of a backoff is one repair time, 0.024 instead of 0.02 s on stream links | It changed the winner of an election in a test. Reverted, since it only replaced two attributes |

The first three rows were run together and reverted one at a time, so one bad run in 12 explains much of each difference.

## Not reached

| Aim | First design | Second design | Now |
|---|---|---|---|
| 48 constants | [A class per link type](imperfect-radio.md#not-reached), and the removal of rules that did not pay: 83 | Formulas and shared rules, as above | 60, and 6 attributes of the cadences. 8 of them are sizes of the wire format, units or names |
| 25 lines that name the link type | A class per link type: 42 | One rule for both link types. It removed 7 lines, while failover and the member table added others | 39, of which 15 in `mesh/` |

Most of those in `device/` trade bytes for processor time: a compact encoding pays on a radio, and costs time on a node
with 12,500 devices.
