# A cheaper update, and a baseline that closes the gaps to ridge

**Problem.** At 400,000 devices on 32 cores, the first round's updates took 10 s of a 32 s time to
model. Separately, 13 of 124 groups built to favor pooled ridge never came within 10% of it.

Figures are measured offline unless marked, with one seed each. Errors are held-out error over that
of ridge pooled per true group.

## Speed

**Roofline (computed).** A whole window of 2,150 steps is 2.5 MFLOP, or 40 µs at 64 GFLOP/s. The
profile was flat, over hundreds of NumPy calls, so no local change could halve it. A quarter of the
origins with the baseline of all days is 0.9 MFLOP, or 14 µs. Hashing and sorting the readings add
about 15 µs (measured). The result is 4 to 5 times that sum; the rest is elementwise passes and calls.

CPU microseconds per device: medians of three runs that alternate the versions, on a busy machine.

| | Before | Whole window | Minibatch |
|---|---|---|---|
| First round, 40 devices a call | 304, 416, 311 | 306, 418, 312 | 141, 191, 144 |
| Later rounds, 40 devices a call | 262, 331, 372 | 265, 326, 369 | 114, 141, 159 |
| First round, one device | 827, 786, 1,512 | 792, 769, 1,495 | 743, 696, 1,414 |
| Later rounds, one device | 713, 779, 1,168 | 609, 642, 983 | 499, 538, 863 |

| Change | By itself | Kept |
|---|---|---|
| Four parts, one a round | 54% to 57% less time | Yes |
| Of which: 40 devices per window instead of 20 | 20% less | For minibatches; whole windows gain nothing |
| Sparse spike removal, shared day grids, cached cluster filters | Not timed apart. Together they pay for the two new blend terms | Yes |
| Eight parts instead of four | About 20% less (interpolated). Round 1 on `work-weeks`: 0.962 instead of 0.945 | No: an extra round costs more |
| A device's own autoregression of order 12 in round 1 | An exact cycle: 1.58 times the reference | No |
| A smaller NumPy buffer | Within noise at 40 devices | No |
| Recipes expanded 20 devices at a time instead of 16 | 84, 72, 77 µs to 69, 68, 68, with equal values | Yes |
| Recipes expanded into blocks of 1,000 devices, for huge pages | 95 to 105 µs | No |

A cluster has one part per 128 members, of at least 512 steps each. A hash of the readings selects a
device's first part. With unchanged readings it visits each part in turn; new readings change the
hash, so on a live fleet the choice is in effect random. Either way, the members cover all parts in
every round. Minibatches on groups of up to 1,000 devices change the fleet's error by at most 0.7%.

**Wrong guess: that a minibatch only adds variance.** Clipping and normalizing each part by itself
gives less weight to the parts with large deviations, such as a weekend or a cold week. Heat pumps
converged to 0.737 instead of 0.695. Four times the bound on the output layer gave 0.694, but 4 faulty
sensors among 80 then added 2.3% of error. Twice the bound gives 0.713 and was kept. Wider bounds on
the other stages gained at most 0.6% and let faulty sensors add 2.5%. Shorter series also blur exact
cycles (1.09 instead of 1.03), and one group of street lights loses 5% (0.888 instead of 0.847).

## Accuracy

`experiments/ridge_favoring_fleet.py` gained 14 groups: sines, shifts, weekly patterns, echoes,
trends and cycles on top of a profile. Its 31 groups were run at 15 and 60 minutes for 28 days, at
15 minutes for 14 days, and at 30 minutes for 10 days. Groups over 1.1 times the reference fell from
25 to 8 after one round, and from 13 to 3 after six. The changes were chosen on these same fleets.

| Blend term added by itself, round 6 | `regional` | Swiss | `new-rollout` | 10-day fleet | Kept |
|---|---|---|---|---|---|
| None | 0.907 | 0.942 | 0.922 | 0.791 | |
| Days of the other type | 0.902 | 0.933 | 0.910 | 0.781 | Yes |
| Adjacent slots | 0.904 | 0.942 | 0.909 | 0.781 | Yes |
| The cluster's profile | 0.915 | 0.943 | 0.941 | 0.786 | No |

| Other change | Without | With | Kept |
|---|---|---|---|
| Weights of days sum to at most 1: worst group of the 10-day fleet | 1.45 | 1.10 | Yes |
| The next day left out of the training baseline at coarse steps: profile plus sine | 1.23 | 1.08 | Over 15 days; with 8, shifts reach 1.37 in round 1 |
| Autocovariances tapered over 71 steps instead of 48: exact cycle, minibatch | 1.110 | 1.096 | Yes, up to 96; whole windows gain under 1% |
| First step times 2.0 instead of 1.6: `farm-lines`, round 1 | 0.820 | 0.814 | Yes, 1.95 |
| First step times 2.3 instead of 1.95: the 28-day fleet, round 1 | 0.878 | 0.907 | No |
| Order statistics in place of two time-of-day features: Swiss / `regional` | 0.934 / 0.899 | 0.930 / 0.902 | No |
| Smoothing after the blend: 14-day fleet / hourly lighting | 0.834 / 1.22 | 0.831 / 1.29 | No |

**Wrong guess: that exact cycles failed through the ends of the Yule-Walker window.** Tapering alone
left them where they were. The larger cause was the baseline: a cycle cancels over all days, so in
training the other days predict the missing one with a negative sign, which no forecast can use.

The update grew by 44 bytes (3.3%) and the model by 8. With the new statistics, the R² of the newest
reading from two consecutive updates rose from 0.50 to 0.54 at two days of history. Secret weights
from 0.3 to 1.7, instead of 0.5 to 1.5, lowered it to 0.46, and from 0.23 to 0.17 at 27 days.

## Still open

- After six rounds: hourly dusk-to-dawn lighting 1.22, an hourly profile plus an exact cycle 1.16
  (under 1.08 before), and an exact cycle with 11 days 1.22.
- The independent fleets' cold stores have 7% less error, but so has their reference. At 1.10 to 1.11
  times that in round 1, instead of 1.09, they can need a second round.
- A day ahead, one global model for all of `regional` is 4% worse than before. Cluster models are not.
- Under 4 days of history, served error is 11% below local ridge on the Swiss meters, and 13% and 25%
  on two seeds of `new-rollout`. The goal is 15%.
- A call for one device is still mostly NumPy call overhead.

## Equal results in less time

Time to model at 400,000 devices on 32 cores includes 12,500 times the expansion of a recipe, a
signature and a first update. The old and new code ran alternately in one process, batch by batch,
since the shared machine's speed varies twofold within seconds. Figures are medians of the ratio of CPU
times, on 22 days of readings, with OpenBLAS's AVX2 kernels unless stated. Of 8,200 signatures from 19
scenarios and two clock changes, 3 differ, by one quantization step. Updates differ by under 1e-6.

| Change | Time by itself | Kept |
|---|---|---|
| Signature: variograms from the edges of gaps instead of four correlations, and the covariance inverted as two halves | The window head: 0.57 (line profile) | Yes |
| Signature: integer sorts, one partition, no `np.pad` | Standardization: 0.70 (line profile) | Yes |
| Signature: these, shared sums, heads without the grid's padding, and a batch of 40 no longer split into 32 and 8 | 0.52; 0.72 for one device; 0.63 with 2% of scattered gaps | Yes |
| Signature: 80 devices a call instead of 40 | 0.87 | Yes |
| Signature: the passes over readings in chunks of 10 or 14 devices, which fit the L2 cache | 1.16 | No |
| Update: the integer sort | 0.98 | Yes |
| Update: Toeplitz halves, and the blend solved again only for devices with a negative weight | 0.97 in round 1 | Yes |
| Update: two general products instead of one symmetric | 1.01; 0.88 with AVX-512 kernels | Yes |
| Update: 80 devices a call instead of 40 | 0.94 to 0.96. 120 and 160 gain no more | Yes |
| Update: 10 or 20 devices a call, for the cache | 1.4 and 1.15 | No |
| Update: all kept changes together | 0.91 in round 1, 0.93 later, 1.0 for one device | |
| Recipes expanded 40 or 80 devices at a time instead of 20 | 0.97 and 1.09. Format 1 fixes every rounding, which leaves no other freedom | No |
| A NumPy buffer of 64 to 1,024 elements | 0.95 to 1.0 | No |

**Wrong guess: that the kernels were bound by the cache.** Every smaller chunk lost. A call makes
several hundred NumPy calls, about 0.7 ms in all, and that outweighs the misses.

**Roofline (computed).** A signature needs 0.4 MFLOP of products, two selections (5 µs), six
transcendental passes (6 µs) and two 12 by 12 inverses: about 20 µs if fused, against 14 µs of products
and 12 of hashing and sorting for an update. Both run at about 4 times that. In the update's profile,
matrix products now take 25%, hashing 7%, and no other line over 3%. Only a fused, compiled kernel removes
the rest, and Numba's 147 MB and 56 s of compilation exceed a sensor's memory and the whole time to model.

## The perceptron of the peer workload

A device's 16 steps are 5.1 MFLOP and read 150 kB of samples: 40 µs at 128 GFLOP/s (computed). With
AVX-512 kernels, its 80 small products take 67 µs of about 150. On 4 nodes of a busy machine, a
device-round took 150 µs in the kernel, 135 in the protocol and 65 idle, and pfl took 574. So even a kernel
of products alone would not reach 2.5 times pfl there.

| Change | Time by itself | Kept |
|---|---|---|
| 64 devices a call instead of 32 | 0.95; 16 give 1.16 | Yes |
| One buffer for the units and their gradient | 0.96 to 0.99 | Yes |
| That, and one buffer for the samples | 0.92 | Yes |
| The ReLU mask as floats, bytes or integers | 0.96 to 1.01 | No |
| Samples as rows instead of columns | The products: 0.90, which is 4% of the kernel | No: the other passes become strided |

**Against pfl, the target of 2.5 is missed.** Measured at 9032381 on 8 cores of a quiet machine, on which
OpenBLAS chose its AVX2 kernels by itself, in device-rounds per second, three alternating runs:

| System | Runs | Median |
|---|---|---|
| d512fb0 | 11,887, 15,230, 13,129 | 13,129 |
| meshfl | 19,596, 20,081, 17,835 | 19,596: 1.49 times d512fb0 |
| pfl | 10,945, not recorded (a worker aborted), 12,511 | meshfl is 1.8 and 1.4 times as fast |

The earlier 2.1 came from another host, where pfl reached 8,025. Both systems make the same BLAS calls,
so slower products lower the ratio. Here 2.5 would need 270 µs per device-round and core, against 410.
