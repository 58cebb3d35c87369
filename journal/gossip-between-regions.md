# Gossip between regions

## Problem

Each region partitions its own devices and trains its own chains. Three things are lost against one log: a common name for a kind of load, kinds that are too rare in one region
for its survey, and the data of the other regions for a small or new cluster. Nothing may make one region's promises depend on another.

## Border links

A foreign device could have been an ordinary neighbor with a flag. Then every loop over neighbors in the tree, the waves and the archive would need that flag, and one omission would let
a vote cross. Instead, border links have their own router, their own instance of the link layer and a schema that shares no type with the mesh's. The transports needed only a
further record kind, since they already deliver best-effort frames to a named node. The link layer runs on stream connections too, so there is one behavior to test.

## Where the state lives

| Option | Why not, or why |
|---|---|
| The root's memory | Every failover would rename the groups until the next exchange, and other nodes could not report them |
| Border devices keep catalogs and exchange them by themselves | They need a rank among the border's links to take turns, which a later `link add` or a dead device breaks |
| **The record**, with border devices as plain relays | The delta encoding makes an unchanged catalog free, and each device can test its own signature against it |

The root learns its border devices from the waves that run anyway: each relay keeps the 3 lowest hashes of wave and device per border. That rotates, skips dead devices, and needs no provisioning.
A region without a border pays one byte per answer and one per landmark.

## Matching clusters

Offline, with the real signatures, surveys and partitions of each region, and one seed. Each cell is the number of groups and the adjusted Rand index, before any adoption.

| Centroid, at a distance of 0.85 | `dynamics`, regions of 500 | `many-groups`, 3,000 | `many-groups`, 500 |
|---|---|---|---|
| The members' true mean | 4, 0.998 | 25, 1.000 | 65, 0.961 |
| Mean of the landmarks | 6, 0.937 | 24, 1.000 | 117, 0.524 |
| Landmarks weighted by their radius | 4, 0.998 | 24, 1.000 | 73, 0.786 |
| **Landmarks weighted by their members** | 4, 0.998 | 25, 1.000 | 65, 0.961 |

The first guess, that the stored landmarks suffice, was wrong: an outlier's landmark counted as much as the bulk's. One byte per landmark equals the true mean.

Distances of 0.85, 1.1 and 1.4 gave the same index within 0.01 in the 8 separable scenarios, and differed only in spurious groups: 65, 43 and 33 for 24 kinds in regions of 500. The product uses 1, the unit
that the signature defines as justifying a second model.

Entries need an expiry, or ended clusters fill the catalog within a few seasons. Clocks are not comparable, and a sequence number does not say when to give up. So an entry has an age, as
in the spanning tree protocol, which only its own region resets.

## Rare kinds

| `skewed`, 200,000 devices, offline: lowest recall | Regions of 12,500 | Regions of 3,000 |
|---|---|---|
| Matching only | 0.815 | 0.809 |
| With adoption from 4 devices | 0.997 | 0.935 |

The second column misses 0.95, because the rarest kind has about 3 scattered devices per region, which cannot hold a version.

Searching the survey's summary for a known centroid would have needed no new field. It was not built: Ward's contraction merges a single far device (cost 4) before two halves of a
large cluster (cost 8), so the summary loses exactly these devices. Each device therefore tests itself, and the collect wave counts. A later survey would drop the small cluster again, and the
region would restart its chain every day, so surveys plan around adopted clusters.

A partition that still fits keeps its landmarks, and so its centroids. With two of four regions starting on 3 days of readings, 8 kinds had 12 groups (index 0.976). After 6 more days,
with landmarks that are renewed once a centroid moves, they had 8 (0.996). The renewal was not measured apart from the repartitions that outliers cause.

## Models

`python -m experiments.neighbor_models`: 4 regional clusters of 4 members per group, 97 rounds of `analog`, no validation, one seed. Served error over that of one log, as the mean and the worst group.

| | Households, 3 days | `regional`, 3 days | Households, 7 days | `regional`, 7 days | Households | `regional` |
|---|---|---|---|---|---|---|
| Alone | 1.010, 1.036 | 1.032, 1.067 | 1.008, 1.043 | 1.008, 1.024 | 1.001, 1.013 | 1.008, 1.022 |
| A mature donor's model | 1.001, 1.017 | 1.006, 1.019 | 1.000, 1.016 | 1.004, 1.011 | 1.000, 1.006 | 1.002, 1.019 |
| Halfway to the donor's | 1.000, 1.016 | 1.012, 1.025 | 1.000, 1.025 | 1.004, 1.013 | 0.996, 1.007 | 1.003, 1.016 |
| One round from the donor's | 1.006, 1.027 | 1.022, 1.044 | 1.000, 1.020 | 1.007, 1.024 | 1.000, 1.008 | 1.002, 1.016 |
| Averaging with equals every 16 rounds | 1.005, 1.030 | 1.032, 1.064 | 0.998, 1.021 | 1.012, 1.027 | 0.998, 1.005 | 1.003, 1.014 |
| Disagreement, alone and with averaging | 17%, 16% | 23%, 21% | 16%, 12% | 14%, 12% | 13%, 11% | 15%, 11% |

- The expected 16% for a young cluster belonged to the former serving path. With the network, it is 1 to 3%.
- *Starting* from the donor's model loses most of the gain in one round, since the linear stages are solved in closed form. So a young cluster proposes the donor's model in every round.
- Validation favors a cluster's own solution: the donor's loss was a median of 1.03 times that on households with 3 days, although its served error is lower. A rule that needs a better loss would
  take almost no donor. The candidates therefore win if they are within the existing limit of 3%. That still refuses half of the donors, so the halfway model is a second candidate.
- Averaging does nothing for a young cluster, whose equals are as ignorant. It gained nothing for `mlp` (0.999 alone, 1.000 with it).

Through the protocol, with validation and clusters of about 25 members ([the table](#figures-at-commit-07684d0f)), averaging gains less. The mean error rose by 0.1 and 0.2%, which one seed cannot tell from
noise. On households, the worst group fell from 1.013 to 1.008 and the disagreement from 6.3 to 4.4%; on `regional`, neither moved. It is on by default for the smallest clusters and for consistency, not for the mean.
Only a cluster's equal or larger peer is a partner, so a rare kind's 4 members do not pull on 5,000.

## Mistakes

- A cluster counted as mature until its first collect wave. It then sent an averaging query, and waited an interval with its real one. That cost nearly the whole gain (0.993 instead of 0.987).
- All clusters of a region averaged in the same three rounds, and the relays near the root sent up to 13 kB for the exchange in one round. Taking turns left 4.6 kB.

## Figures at commit 07684d0f

All figures are simulated with the protocol and the model `analog`, in one run each: `python -m benchmarks.clustering.region_groups ARGUMENTS`. Error is the served error over that with one log.
Disagreement is the mean difference between the forecasts of a device's model and of its group's largest cluster's, over the error.

| Arguments | Regions | Adjusted Rand index of `group_id` | Lowest recall | Error | Worst group's error | Disagreement |
|---|---|---|---|---|---|---|
| Target | | 0.97 | 0.95 in `skewed` | | 1.01 | |
| `skewed --devices 200000 --region-size 12500 --rounds 12` | 16 | 1.000 | 1.000 | | | |
| `skewed --devices 50000 --region-size 12500 --rounds 8 --variants pair` | 4 | 1.000 | 1.000 | 1.000 | 1.002 | 0.3% |
| `regional --devices 600 --region-size 150 --variants all` | 4 | 0.980 | 0.893 | 1.000 | 1.005 | 5.2% |
| The same without averaging | | | | 0.999 | 1.005 | 5.4% |
| Swiss households, `--region-size 135 --rounds 56 --variants all` | 4 | | | 1.001 | 1.008 | 4.4% |
| The same without averaging | | | | 0.999 | 1.013 | 6.3% |
| `regional --region-size 150 --young-days 3 --rounds 8 --variants all`, the young regions' error | 8 | 0.900 | 0.875 | 0.987 | 1.006 | 3.8% |
| The same without neighbors' models | | | | 0.994 | 1.025 | 5.2% |

Averaging is on because it brings a group's models closer and helps the worst group. It costs the mean up to 0.2% here.

With `regional --link-profile wisun-150-imperfect --traffic --rounds 48`, a device sends a mean of 5,900 bytes per round. For the exchange, including handshakes and retries, it sends:

| Bytes | Busiest device, per round | Median round in which a device has a turn | Worst such round |
|---|---|---|---|
| On border links | 390 | 1,300 | 9,000 |
| In the tree | 1,160 | 640 | 4,600 |
