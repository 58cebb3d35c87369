# Measuring links without a survey

## Problem

Without a [survey](surveyed-links.md), a first model on `wisun-150-imperfect` took 3 to 4 times as long as with one. Devices already counted
retries, but moved only in a pause between rounds, tolerated 40% retries on a planned uplink, and forgot everything at a restart.

All figures are simulated, with a simultaneous boot and 5% restarts an hour. The experiments ran on b5206e69 plus the change, so they still have
a choice wave. Each is the mean of 8 runs: four meshes, and seeds 11 and 12. Its standard error is about 10 s.

A trace of each wave's critical path showed three causes: dead uplinks, which took 10 s to give up; links that lose half of their long
packets and never stall, which took 5 to 18 s a hop; and flapping links. A plan on the true losses, without the outages, took 156 instead of 245 s.
So loss, which a device can measure in a second, was worth a third. Outages take minutes to see, and can only be survived.

## Options at 2,000 devices

| Change | Time to model | Verdict |
|---|---|---|
| None | 245 s | |
| A late subtree under 1% reopens no wave | 273 s | Failed: its devices serve a round later |
| That, and a deadline of 6 s plus 0.5 s a hop for such subtrees | 273 s | Failed: the delays were on the trunk |
| **Samples:** 8 echoes on the parent's link, a move if it is lossy, and 1.6 s for a silent uplink | 170 s | Kept. The other rows add to this one |
| Sample each offer of a tree before taking it | 182 s | No gain, for 7 kB more |
| Close the first proposal at its quorum | 170 s | No gain |
| That, with both failed rules above | 188 s | Failed again |
| A hold of 4 s for a lost subtree | 174 s | No gain by itself |
| A lossless link stalls after 2 attempts | 173 against 185 s | Near the noise |
| Those two, probes after 1.2 s, and polls by 1/size | 152 against 180 s | A wave waits for the slowest of many failures, so shortening one cause shows the next |

The last two rows are compared with later variants of the samples.

## What the later rounds pay

The fastest boot made rounds worse. These runs have 1,000 devices and 3 measured intervals. In all but the first, only relays sample, unless noted.

| Variant | Time to model | Round | kB per round | Share of the fleet in a collect wave |
|---|---|---|---|---|
| None | 225 s | 52 s | 10.8 | 96.4% |
| Samples, polls by 1/size and shorter holds; a silent uplink has 3 s | 144 s | 39 s | 11.1 | 96.2% |
| With probes after 1.2 s | 140 s | 38 s | 12.1 | 96.3% |
| With those, and a stall after 2 attempts | 147 s | 43 s | 12.1 | 96.1% |
| The second row with samples by leaves too | 151 s | 41 s | 10.4 | 96.7% |
| The second row with 1.6 s for the uplink, and a move for any gain at any time | 110 s | 39 s | 11.8 | 93.7% |
| Such moves only before the first epoch and in pauses | 110 s | 43 s | 11.1 | 92.5% |
| **Chosen:** that with 2.3 s, and a stall that only an acknowledgment ends | 116 s | 38 s | 10.3 | 96.5% |

With 3 s for a silent uplink, first waves ran into their timeout of 52 s. The link's first retry, after 2.5 s, carried the join over a one-way
link, and the beacon that withdrew it was never sent. The parent then waited for that child, and each of its retries ended the stall.
With 1.6 s, one lost flight of a handshake cost 3 more handshakes, and 200 devices on good links opened 223 sessions.

On seed 31 with 20,000 devices, the variant before the chosen one took 353, 369, 397 and 469 s on `regional`, `streets`, `bridges` and `feeders`. Release 0.4.0 took 532, 575,
866 and 661 s. Each of the four repeated its choice wave. [The last section](#figures-at-commit-07684d0f) has the result without choice waves, which misses 0.6 in 4 of 16 runs.

Some trunk links with a cost of 4 to 6 hops stay in the tree, held by the plan's bonus and by the mean of the samples. Withdrawing both for a lossy
parent gained nothing: 154 against 146 s in 4 runs of 2,000 devices.

## Where samples do harm

| Case | Before | First design | Change | Then |
|---|---|---|---|---|
| With a survey, 2,000 devices, 2 runs | 83 s; 8.4 kB per round | 87 s; 10.3 kB | Surveyed uplinks count as sampled | No samples of planned links |
| `wisun-50`, where every link loses 10%; 400 devices, 3 runs | 103 s; 26 kB to a model | 166 s; 113 kB | Leaves do not sample, an unused link is expected to cost the mean, and a device samples few links | 136 s; 44 kB |

The second case remains slower than without samples. Short echoes cannot tell a link that loses 10% of all frames from one that loses 30% of the long ones.
Sixteen full-size round trips could, for 40 kB a link (computed).

## Stored hints

Each state write carries the costs of the sampled links, and the device's parent and children. A stored parent is not joined directly: the parents of
different times can form a cycle, which only a timeout of 900 s would end. Any choice among the planned uplinks is free of cycles.

After a blackout of 1,000 devices on `regional` in their 50th minute, 97% served a new version after 72 s and 16 kB per device. Without the hints that took 112 s and 67 kB,
and with hints and a survey 48 s and 12 kB. Each is one run. Three regular rounds do not reveal all flapping links, so the survey stays ahead.

The tree links replace the [announcement of a restart](neighbor-contact.md) to all neighbors. A child that joined after the last write is found like that of a
relay that stays dead. With `boot+churn+storm+cut`, 500 devices, the four meshes and seed 301, a device sent 20.7 kB per round without samples, 18.5 kB with them,
and 18.1 kB with the announcement limited too. That last difference is within the noise. Blank disks and new devices still contact all neighbors.
In `under_one_packet_each`, the restart of the root's neighbors cost it 11,295 bytes, and now under 3,000.

## Acknowledgments and probes

They were not reduced. In a regular round of 600 devices, each sends 27 packets: 12 with messages, 10 acknowledgments, 2.4 probes and 2.2 echoes.

| Option | Why not |
|---|---|
| No acknowledgment of a final reply until the next request (not built) | It saves 2 packets of the 27. The parent would find a lost reply only by its probe, 3 s later, and at 1% loss each wave has one |
| No check-in (not built again) | It saves 2 to 4 packets, and [costs updates](mesh-rules.md#ablation) |

## Figures at commit 07684d0f

These runs are simulated on imperfect links, with a simultaneous boot and 5% restarts an hour. With `surveyed`, only the planner gets a
link survey of 30 minutes (`--survey-minutes`), with 4 full frames a minute in each direction. A link counts as down in a minute in which
none arrives. The probes are independent and do not collide, the links keep their qualities afterwards, and the survey's time and bytes are not charged.

```sh
python -m benchmarks.radio_field --devices 2000 --conditions restarts restarts+surveyed --first-seed 31 --seeds 3 --intervals 0 --warm-up-minutes 7
```

Without a survey, the devices measure their links, and every probe is charged. Ratios are the worst run's time to model over
that of 0.4.0 with the same seed. The runs of 20,000 devices have seed 31.

| Mesh and devices | 0.4.0 | Without a survey | Ratio (target: 0.6) | With one | Ratio (target: 0.5) |
|---|---|---|---|---|---|
| `regional`, 2,000 | 181, 223, 236 s | 106, 119, 121 s | 0.59 | 49, 50, 51 s | 0.27 |
| `streets`, 2,000 | 243, 219, 248 s | 155, 116, 124 s | 0.64 | 58, 60, 58 s | 0.27 |
| `bridges`, 2,000 | 356, 251, 301 s | 162, 138, 189 s | 0.63 | 75, 71, 80 s | 0.28 |
| `feeders`, 2,000 | 249, 290, 264 s | 161, 142, 131 s | 0.64 | 81, 93, 86 s | 0.32 |
| `regional`, 20,000 | 532 s | 296 s | 0.56 | 121 s | 0.23 |
| `streets`, 20,000 | 575 s | 381 s | 0.66 | 135 s | 0.23 |
| `bridges`, 20,000 | 866 s | 337 s | 0.39 | 172 s | 0.20 |
| `feeders`, 20,000 | 661 s | 354 s | 0.54 | 215 s | 0.33 |

With `--meshes regional --devices 12500 --seeds 1 --intervals 1` and the default warm-up, one regular round is measured too:

| 12,500 devices | Time to model | Round | Mean kB | Busiest over mean |
|---|---|---|---|---|
| Without a survey | 224 s | 68 s | 9.0 | 7 |
| With one | 97 s | 50 s | 6.7 | 8 |

All of these histories pass `meshfl verify`. The journal has a shorter survey, and the measuring by itself.
