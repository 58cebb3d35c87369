# The busiest device

**Problem.** The target is at most 5 times the mean bytes per round, also after a cut heals. Steady
rounds were at 5.6 to 7.7 times. A typical busiest device had two children with 8 clusters each:

| Purpose | kB |
|---|---|
| Sums | 11.2 |
| Models fetched by the trial | 11.9 |
| Models pushed by the propose wave, over the same links | 11.9 |
| Trial requests and replies | 3.6 |
| Collect and propose requests | 2.7 |

All figures are simulated: 4,000 devices, wisun-150, 5% churn, on `regional`, `bridges` and
`rural-line`. `busiest_device.py` in commit `d512fb0` runs the schedule. It
measures single epochs. An average over the first rounds gives a lower ratio, since their mean is higher.

## Kept: do not push a model to a child that fetched it

A relay remembers who fetched each model since the last commit, and skips them when it pushes. A
device that holds a new head's model from the trial pushes it when it accepts the proposal. A device
that misses a model still requests it at the commit. Means and ranges over 3 meshes and seeds 1 to 3:

| Epoch | Version | Seconds | Mean kB | Busiest kB | Ratio |
|---|---|---|---|---|---|
| Steady | Before | 37.3 | 6.6 | 41.8 (38.1 to 51.9) | 5.6 to 7.7 |
| | After | 37.4 | 6.5 | 33.5 (30.4 to 37.5) | 4.6 to 5.7 |
| First after a heal | Before | 52.5 | 10.1 | 58.4 (48.8 to 86.1) | 5.0 to 6.3 |
| | After | 47.4 | 9.0 | 51.7 (45.1 to 62.8) | 4.7 to 6.7 |
| Second after a heal | Before | 36.1 | 6.5 | 45.4 (39.9 to 51.7) | 5.9 to 7.8 |
| | After | 36.1 | 6.4 | 34.8 (31.3 to 39.8) | 4.9 to 6.1 |

Most of the difference in the first epoch after a heal comes from two slow runs (means of 12 and
14 kB). Such runs also occurred in a variant that has this change, so it is not a gain of the change.

## Each change by itself

Seed 0, mean of the 3 meshes, as a difference from the version in the second column.

| Change | Against | Steady | First after heal | Second | Steady epoch time |
|---|---|---|---|---|---|
| A. No second transfer (kept) | original | -8.7 kB | -1.3 kB | -10.5 kB | 0 |
| B. Copies for other failure domains omit the saved head | original | -0.3 kB | +3.8 kB | +1.9 kB | 0 |
| B | A | -0.7 kB | -1.4 kB | -1.5 kB | 0 |
| C. Above load 22, shed large subtrees if small ones cannot move | A, B | +0.6 kB | -2.5 kB | -4.1 kB | +5.9 s |
| D. As C, but never the largest subtree | A, B | +0.4 kB | -0.8 kB | -4.6 kB | +5.5 s |
| D above load 25, seeds 1 to 3 (an experiment in commit `d512fb0`) | A | +0.5 kB | +2.7 kB | -0.7 kB | +0.9 s |
| E. A beacon triggers no head request for an accepted epoch | A, B | 0 | +0.2 kB | +2.0 kB | 0 |
| F. A beacon triggers no head request during a tree build | A, B | 0 | +1.1 kB | 0 | 0 |
| G. Shed children during an open wave | A, B, F | +2.6 kB | +0.6 kB | -1.5 kB | +1.9 s |

B needs a wire field for a gain within the variation between runs. The times of C and D include one
epoch of 61 s; on `bridges`, D at load 25 also added about 4 s to 4 of 6 steady epochs.

**Wrong guesses.** Head requests on beacons looked like the cause of up to 13 head transfers from one
relay after a heal, but E and F left those counts almost unchanged. Late replies do repeat sums, but
did so on the busiest device in only 2 of 18 steady epochs.

## What remains

The target is missed: 7 of 18 steady epochs and 1 of 9 first epochs after a heal meet it.

- Five times the steady mean is 32.5 kB. A relay sends 11.2 kB of sums and 7.3 kB to each child with 8
  clusters, so three such children exceed it. Near the root and the bridges, some cannot move.
- After a heal, a relay sends two generations of models. With only two such children that is 38 kB
  (computed), plus 0.86 kB for each neighbor that fetches the head.
- At 400,000 devices, [vote sets](vote-sets.md) add up to 10 kB near the root.

A [tree per cluster](shared-tree.md) is the only option tried that gains much more.

## On imperfect links, against a target of 10

Simulated at commit 26106f47 on `regional` with a survey. `benchmarks.radio_field --list-messages` lists the busiest devices of each interval. They are of four kinds:

| Interval | Busiest device | kB | Ratio | Largest parts |
|---|---|---|---|---|
| Steady, with restarts | A relay with most clusters, often next to a repair | 25 to 53 | 5 to 10 | At 12,500 devices: headers and acknowledgments 13 to 16 kB, sums 10 to 14, models 6 to 8, handshakes and retries 2 to 4 |
| With signed replacements | A new device | 130 to 200, from its boot | up to 13 | Handshakes and retries 50 to 110 kB, signed changes 20 to 55 |
| During a cut | A device that its neighbors search for over poor links | up to 290 | up to 35 | Its second handshake flight, which was lost and repeated: 225 of 237 kB of handshakes in one trace |
| After a heal | A relay near the root | about 200 | 11 | Headers and acknowledgments 81 kB, versions for the archives 37 |

So only the first kind depends on the tree. Three changes were built, each by itself. The runs have 4 intervals with `restarts+surveyed+cut`, and the cut was moved to intervals 1.5 to 3.5. All pass `verify`.

| Design | Devices | Time to model, s | Median round, s | Steady kB | Steady ratio | Mean kB | Busiest kB | Worst ratio |
|---|---|---|---|---|---|---|---|---|
| Present | 2,000, seeds 111 to 113 | 51, 61, 53 | 26, 35, 30 | 6.7, 12.6, 7.1 | 6.4, 9.8, 7.0 | 15.4 | 249, 202, 273 | 34, 10, 14 |
| H. Load limits of 15 in the plan and 18 in repairs, not 20 and 23 | | 56, 65, 55 | 28, 34, 31 | 7.3, 14.1, 7.6 | 6.1, 6.8, 7.4 | 16.1 | 218, 199, 247 | 31, 13, 16 |
| I. One token bucket for a device's probes of failed links | | 51, 61, 53 | 26, 37, 28 | 6.7, 12.6, 7.1 | 6.4, 9.5, 7.0 | 15.8 | 244, 173, 295 | 32, 10, 15 |
| J. In the simulator, only the dialer repeats a flight | | 50, 61, 54 | 26, 41, 27 | 6.6, 12.5, 7.1 | 6.4, 9.6, 6.9 | 15.7 | 167, 151, 239 | 18, 10, 13 |
| Present | 12,500, seed 114 | 94 | 61 | 5.7 | 8.2 | 14.2 | 292 | 35 |
| H | | 100 | 63 | 6.5 | 7.3 | 33.5 | 292 | 7.3 |
| J | | 94 | 60 | 5.7 | 8.5 | 21.6 | 184 | 8.5 |

**H and I are not kept.** They are `lower_load_limit.patch` and `probe_budget.patch` under `experiments/`. J was adopted later. None ran the tests or a fault campaign.

- H lowers the ratio mostly by raising the mean, by 7 to 14% in a steady interval, and delays the first model by 4 to 10%. Its 7.3 at 12,500 devices meets the target with the same busiest device
  and over twice the mean. The ratio rewards waste, so read it with the kB.
- I was a wrong guess: the busiest device in a cut answers dials, and makes few.
- J changes no device. The simulated acceptor repeats its flight on its own timer for 30 s, while the real one repeats it only when the dialer does. So the simulator overstates the busiest device of a cut,
  by 14 to 59% in these runs. The mean time to model without a survey was 149 s before and 141 s with J (2,000 devices, four meshes, seeds 121 and 122), which is within the noise.
  J is the better model, and belongs in the next change that repeats the large runs. In seed 111, one of its rounds took 270 s to reach 99%, although no round's waves took over 36 s.
- One transmission for all children was not built: sessions have pairwise keys, and unicast uses frequency hopping. It would save at most 4 to 12 of a steady relay's 45 kB (computed), and nothing on the other kinds.

The bytes of a cut vary widely: at 12,500 devices, its second interval cost 8, 27 and 52 kB per device in the three runs. The last two ran more rounds in it, and sent 8 and 29 kB of handshakes and retries.
The target stays missed for new devices, in cuts, and for the maximum over 400,000 devices. The next design should limit how often a search dials a neighbor whose handshakes fail.

**Since.** That diagnosis was mostly wrong: the busiest devices of a cut were stopped ones. See [the bytes in a cut](cut-bytes.md).
