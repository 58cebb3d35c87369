# Regions: one log per part of the mesh

## The problem

One quorum spanned the whole fleet. Of three islands, two never trained, and the third reported a healthy "whole fleet". With messages, at 12,800 devices, two crossing cuts
left 17% of the devices training (0% in three of five seeds), and four towns without their bridges left none.

## Options

An earlier study applied the quorum rules to the components of 400,000 devices, without messages.

| Design | Two crossing cuts | Towns without bridges | Storm | Outcome |
|---|---|---|---|---|
| One log | 6 to 21% | 0% | 100% | The default on a connected mesh: one model per group |
| A log per cluster | 19 to 45% | 26% | 100% | Rejected. A cluster that is mixed over the territory loses its majority with the fleet |
| Regions of 12,500 | 88 to 90% | 97% | 96 to 97% | Built |

With messages (`benchmarks/radio/region_availability.py`, 12,800 devices in 32 regions, 5 seeds):

| Fault | One log | Regions |
|---|---|---|
| Two crossing cuts, 256 nodes | 16.6% | 84.5% (80.6 to 89.3%) |
| The same on 1,000 nodes, as at 400,000 devices | Not run | 86.4% (84.5 to 90.3%) |
| The same with 400,000 devices in regions of 12,500, seeds 11 to 13 | Not run | 90.3% (88.8 to 91.5%) |
| Towns without bridges | 0% | 99.1% |
| Storm | 100% | 96.8% (93.0 to 100%) |
| Towns without bridges; storm, with 400,000 devices in regions of 12,500, seed 11 | Not run | 97.2%; 95.4% |

The simulator cuts between nodes. With 8 nodes per region, a cut can leave 4 on each side, and then neither has a majority. Regions lose in a storm, because a region that
restarts as a whole needs three quarters of its devices, where one log confirms them from outside.

## A region is a whole fleet

Each region has its own `fleet_id`, registry and chain of signed changes, and its device indexes start at 0. So consensus, the tree, the archive and the checker's rules did
not change, and the simulator's histories of one region kept their digests (`verification/history_digests.py`).

Fleet-wide indexes would have spared the fault injector and the observer a translation. They were rejected on paper: a region's registry and member table are dense in the
index, so their size would have grown with the fleet.

Four things had to be fleet-wide, or bound to a region:

| Thing | Risk | Solution |
|---|---|---|
| Signed changes | One authority signs all chains, so change 0 of one region was valid in every other, where it would revoke another device | The signature covers the region's name. It costs no byte |
| Cluster identifiers | `c1`, and `m7-c1` after a new horizon, would name different models | Each starts with the region's key |
| New node numbers | Two copies of the state directory, enrolling in different regions, would pick the same name without any conflict between their chains | One block of numbers per region. Numbers in turn were the first attempt, but a batch of enrollments is shorter with consecutive ones |
| Captures | `audit` takes a device that receives and never sends for a missing capture, and another region's device of the same index hid it | A capture's file name starts with the region's key |

## The shape of a region

`--region-size` bisects by the difference of the hop distances to the two ends of the diameter, and gives each side's stray parts to the other. The guess was that straight cuts
through the coordinates would give more compact regions, which fewer cuts cross. By quorum rules, at 64,000 devices in 32 regions and 30 pairs of cuts:

| Mesh | By hops | By coordinates | The smaller cut of both | Border links, in that order |
|---|---|---|---|---|
| Square | 89.2% | 88.9% | 89.5% | 33,900, 26,800, 26,000 |
| Towns | 92.8% | 92.7% | 92.7% | 27,800, 22,300, 22,300 |
| City | 87.7% | 87.7% | 87.7% | 37,900, 29,600, 30,000 |
| Streets | 89.3% | 88.8% | 89.6% | 21,800, 20,700, 19,300 |

Coordinates save a fifth of the border links, and no availability against cuts. Without bridges they keep 100% instead of 98.1%. Hops stayed, because they need no positions.

The simulator first drew link qualities for each region by itself. That guaranteed each a connected backbone of good links, which a division without a survey does not have.
It now draws them for the whole mesh, before the division.

## Islands of one or two devices

They cannot save a version. A node needs one `fleet_id` from its first start, so such an island is provisioned in the nearest region, outside its first roster. A link to that
region admits it as before. A link to another revokes and enrolls it, which needs a new node directory. A node that could change its region by itself would have needed
a second identity in its data directory, for a rare case.

## The fleet's round

Regions run their rounds independently, and back to back a small one is soon far ahead. A percentile over all regions' rounds would then be that of the fastest. So a report's
round ends when every region with a majority has completed it, and lasts as long as in the slowest. A region counts for 3 s after it has lost its majority, because the nodes of
a run do not stop at once.

## Regions against the cluster-tree modes

`python -m benchmarks.radio_field --link-profile wisun-150 --conditions restarts --intervals 3 --seeds 1`, with 4 regions. Each cell is the median round, and the most that one
device sent in an interval. The runs of 4,000 devices predate the exchange between regions.

| Fleet | One log | Regions | `cluster-parents` | `cluster-aggregators` |
|---|---|---|---|---|
| 4,000, `regional` | 21 s, 56 kB | 17 s, 84 kB | 37 s, 60 kB | 34 s, 60 kB |
| 4,000, `bridges` | 26 s, 115 kB | 17 s, 96 kB | 33 s, 114 kB | 36 s, 115 kB |
| 12,000, `regional` | 29 s, 84 kB | 24 s, 129 kB | 38 s, 111 kB | 48 s, 107 kB |

Regions have the shortest rounds in all three, but the least loaded busiest device in only one: each region's root still receives a sum per group from each child, and there are more
roots to be the worst. So the modes stay. In both of them, 2 of the 12,000 devices were 4 rounds behind at one sample.
That cause was not traced. The same `cluster-parents` run at 68cf6f22 had no such device; `cluster-aggregators` was not repeated.
Later attempts did not reproduce it. No device lagged in `cluster-parents` at 7f4e6311, or in either mode after [the fix of false stalls](bugs/false-link-stalls.md). With 1,500 devices and 60% restarts an hour, the highest lag was 1 round, in 2 seeds of each mode.

## Imperfect radio

Two regions of 12,500 under churn, simulated with one seed at 8fc6bac7, before devices measured their links:
`python -m benchmarks.radio_field --meshes regional --devices 25000 --region-size 12500 --conditions churn+surveyed churn --intervals 2 --seeds 1`.

| Links | Time to model | Round: median, longest | Mean per interval |
|---|---|---|---|
| Surveyed | 151 s | 64, 73 s | 9.7 kB |
| Not surveyed | 485 s | 153, 166 s | 20.5 kB |

The targets were 180 s and 400 s to a model, and 90 s for a round. So regions alone met them only with a survey.

## Large fleets

| Command, on 4 busy cores | Before | After |
|---|---|---|
| `report` of 1 million devices in 80 regions, without the evaluation | 132 s (under the profiler), 3.4 GB | 45 s, 2.1 GB, with regions verified in parallel and their entries compressed |
| `verify` of the same histories | | 22 s, 0.1 GB in the largest process |
| `init` of 4 million devices in 320 regions | | 95 s under the profiler, 6.8 GB: 33 s to divide, 30 s to plan the trees, 20 s to write |

The histories were 40 renamed copies of a real run of two regions.

## Figures at commit 07684d0f

Keep one log if the mesh rarely splits and one model per group matters. Choose regions if towns hang on a few links, or if rounds take too long: a region's round does
not depend on the fleet's size. The two cluster-tree modes keep one log, and spread the load of its root.

| Simulated | One log | Regions | `cluster-parents` | `cluster-aggregators` |
|---|---|---|---|---|
| Chains per group | 1 | 1 per region | 1 | 1 |
| Devices that train after two crossing cuts | 17% (0 to 54%) | 85% (81 to 89%) | As one log | As one log |
| After four towns lose their bridges | 0% | 99% | As one log | As one log |
| After a storm that restarts a tenth of the devices, and destroys 30% of those | 100% | 97% (93 to 100%) | As one log | As one log |
| Time to model | 78 s | 65 s | 80 s | 80 s |
| Round: median, longest | 29, 31 s | 24, 40 s | 38, 45 s | 48, 52 s |
| Bytes per device and round: mean, busiest | 6.0, 84 kB | 8.3, 129 kB | 10.3, 111 kB | 10.2, 107 kB |

The shares are the mean and the range of 5 seeds of `python benchmarks/radio/region_availability.py`: 12,800 devices in 32 regions, with every message. The cluster-tree modes
use the same quorum, and were not run there. The other rows are one seed of 12,000 devices, in 4 regions or none, in minutes 10 to 55:
`python -m benchmarks.radio_field --meshes regional --devices 12000 --link-profile wisun-150 --conditions restarts --intervals 3 --seeds 1`, with `--region-size 3000` or
`--aggregation-mode MODE`. Regions do not relieve the busiest device, because each root still sums all groups.

Measured on 4 busy cores, `init` takes at most 95 s and 6.8 GB for 4 million devices in 320 regions. `verify` holds one region per worker process. For 1 million devices and 11 rounds it
takes 22 s, and `report` takes 45 s and 2.1 GB before it evaluates the models.

## 4,000,000 devices on real nodes

One run at 6bc548f6, with 320 nodes of one region each on 32 cores, 28 days of history and 5% churn. P1 to P4 held over 4,369 epochs and 32,276 versions, and the clusters' ARI was 1.0.

| Figure | Result |
|---|---|
| Last first epoch; round 1 saved; served by 99% | 105 s; 145 s; 181 s |
| Memory | 21.8 kB per device |
| CPU time per device and round | 491 µs, against 165 µs with 400,000 devices in one log |
| Waves that timed out | 714 of 14,436 |
| Epochs until a restarted device serves: p99; maximum | 2; 4 |

**Wrong guess: 73 to 95 s,** computed from one node with a core of its own. Each region trains about 2,000 devices in a round, and the regions that are ahead run their next rounds back to back,
which delays the others' first. Ten processes per core probably also lose their caches; that was not measured.

The launcher got no more CPU time than a node, and fell minutes behind the histories, so its priority was raised by hand after about 7 minutes. The figures come from the histories' timestamps.
