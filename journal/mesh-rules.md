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
| election | `benchmarks/radio/radio_election.py` with 150 devices, 8 seeds |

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
interval and the percentage of the fleet in each update. Differences of 3 s, 1.5 kB or 1 point are noise. The run on
`feeders` ended before the empty cells.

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

At e086ab2, five runs of the real testbed took 52 to 71 s (measured). The runs on 20 seeds then missed two targets, and the
check on separate machines found a third fault. The next two sections cover them.

## The search for absent neighbors

| Fault | Cause | Change |
|---|---|---|
| On [9 machines](promise-check.md), a majority did not train during a cut of 120 s (measured) | Only unused links joined its two trees. A device tried one absent neighbor per census, and 3 after 160 s without a wave, which a short round interval never allows | Batches of 3 start after 10 s. The delay triples with each pass, up to 160 s, and a census only interrupts a pass |
| `bridges`, 2,000 devices, seed 114, storm and cut: one device 7 rounds behind, in 1 of 320 runs | A tree of 380 devices stayed apart for over 720 s after a good link joined it to the quorum. The storm had left more gaps in its indexes than the 24 ranges of a census, and the only useful neighbor was in an omitted one | A census lists one range per second of its pause, 24 to 256 |

The benchmark hid most of the second fault: it counts a device after 900 s of connection, and 379 merged just before that. The
last missed the merge while its link flapped. So the table below also has the longest time of each run that a connected device
spent outside the largest tree, sampled every 30 s by a script that is not committed.

Means of 24 runs (`benchmarks.radio_field --devices 200 --first-seed 1001 --seeds 6 --conditions boot+churn+storm+cut`):

| Code | kB in the rollout | kB per 15 minutes | Time to model | Longest time outside; its worst | Worst lag |
|---|---|---|---|---|---|
| Before | 53.3 | 15.5 | 130 s | 158 s; 660 s | 2 |
| The backoff | 52.0 | 15.3 | 106 s | 102 s; 600 s | 2 |
| More ranges too | 52.6 | 16.0 | 150 s | 115 s; 420 s | 1 |

Any change alters all later draws of a run, so these differences are near the noise. With both changes, seed 114 has a lag of 1, and 330
instead of 1,080 s outside. For the same reason, that run alone proves little.

| Option | Why not |
|---|---|
| One fast scan per outage, beside the slow search (built) | Two mechanisms for one job |
| Ranges that cover short runs of present devices too (not built) | Each falsely listed neighbor costs a handshake, and in a storm most would be |
| Always probe links that are down (not built) | It omits links that were never used, and 8% of all links are dead for good |

Two limits remain. A tree with over 256 gaps still lists a sample. And a device whose path breaks during a pause misses a change of
tree until its check-in: the two longest times outside after the first change, 570 and 600 s, were devices in a former tree.

## A poor link with half of the fleet behind it

`bridges`, 500 devices, seed 102, took 458 s to a first model without a plan, against a worst run of 276 s with one. The two halves
first met over a link that carried censuses and lost collect answers. It went down repeatedly, and came up again within 3 s. Its lower
end found no other parent, so it returned each time. The rule for two thirds of the fleet did not apply.

The change is route flap damping. An orphan ignores the return of a link that costs more than two stalls, and a fragment
searches for 22 s before it joins a tree over such a link. Where that link is the only one, each failure thus costs an election and 22 s more.

| Seeds 101 to 120, with the backoff above | Without a plan: mean; worst; kB in 10 minutes | With a plan | Ratio of the worst |
|---|---|---|---|
| Before | 172 s; 470 s; 36.0 | 179 s; 283 s; 36.1 | 1.66 |
| With damping | 162 s; 297 s; 37.2 | 178 s; 283 s; 36.0 | 1.05 |

Seed 102 is the only one that gains notably, and it prompted the rule.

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
| 48 constants | [A class per link type](imperfect-radio.md#not-reached), and the removal of rules that did not pay: 83 | Formulas and shared rules, as above | 62, and 6 attributes of the cadences. 8 of them are sizes of the wire format, units or names |
| 25 lines that name the link type | A class per link type: 42 | One rule for both link types. It removed 7 lines, while failover and the member table added others | 39, of which 15 in `mesh/` |

```sh
grep -E '^_?[A-Z][A-Z_0-9]*(: .*)? = ' src/meshfl/mesh/*.py | wc -l
grep -r --include='*.py' has_field_links src/meshfl/mesh src/meshfl/device | wc -l
grep -E 'monitor (is|and)' src/meshfl/mesh/*.py | wc -l
```

The third command counts 20 more lines. They test for the failure detector, which only field links have, so they branch on the link type too.

Most of those in `device/` trade bytes for processor time: a compact encoding pays on a radio, and costs time on a node
with 12,500 devices.
