# An attention over the residual layer's candidates

Release 0.5.0 replaced this attention with the analog network; see `cluster-training.md`.

**Problem.** With the [first residual layer](residual-layer.md), the served error was 0.93 to 1.05 times
that of central LightGBM, 1.002 on average over four sets and two horizons. The targets are at most 1
on each and 0.97 on average, and 3% below a device that trains alone.

**Result.** 0.88 to 1.01 and 0.976 on the same eight runs. Six runs on data not used for tuning give 0.98 to
1.02, and 0.996 on average. The fleet is 0.3 to 4.8% below `alone`, 2.1% on average. All three targets
still miss. `docs/reference/benchmarks.md` has the runs.

## Each change by itself

Error over LightGBM's, through the simulated protocol after 40 rounds, one run each
(`layer_variants.py` of release 0.4.0):

| Variant | Households, horizon 4 | Buildings, 24 | Autumn profiles, 4 |
|---|---|---|---|
| The first layer (commit 2519418) | 0.929 | 1.020 | 1.050 |
| Chosen | 0.878 | 0.998 | 0.995 |
| `no-attention`: all candidates count equally | 0.943 | 1.012 | 1.022 |
| `untrained-attention`: all coefficients stay at -1 | 0.892 | 0.998 | 1.008 |
| `unlimited-shifts`: the median extrapolates every shift | 0.878 | 1.011 | 1.022 |
| `shared`: each exchange moves the layer halfway to the other clusters' mean | 0.877 | 0.998 | 0.999 |

Sharing the layer gains nothing, so each cluster keeps its own. Offline, replacing every final layer by
the mean of all clusters gained 0.2% on the buildings and lost 1.2% on the profiles.

## The search

Offline, on the households, sums of 8 households, the buildings and the autumn profiles, at horizon 4 and
a day ahead. One layer serves a whole set. The figure is the mean of the eight ratios to LightGBM.

| Layer | Ratio |
|---|---|
| The first: 24 kernel features of unweighted candidates | 0.991 |
| 80 boosted trees on top of it, with LightGBM's 53 features too | 0.986 |
| Attention, fitted to all eight runs by Adam on the absolute error | 0.980 |
| The same, with the median of all heads as a feature | 0.976 |
| The same, with 30 analogs and 28 days instead of 16 and 14; or with 24 analogs, 17 days and 4 or 6 heads | 0.974 |
| Attention with every coefficient at -1 | 0.978 |
| Each set trains each head on its likelihood, in 8 Newton steps | 0.973 |
| The same, also training how far candidates move toward the current level | 0.979 |

The last but one was chosen. It ships no fitted weights, its statistics add up across devices, and a head
does not depend on the other heads or on the layer's weights, so 44 values per head suffice.

Features that moved the mean by 0.2% or less: modes, quartiles, the exact median, adjacent times of day, the
last day's loads, the same weekday, gates by the density of candidates, and a second mean shift.
A perceptron of 16 units on the final features (`residual_perceptron.py` of release 0.4.0) leaves 0.923 of the
error without a layer on the buildings and 0.855 on the households after 40 rounds, against 0.930 and 0.854
for 3 Newton steps. It would double the model file.

## Training in small clusters

Offline with the found clusters, as the change in held-out error:

| Change | Result |
|---|---|
| The correction is fitted without the replayed targets | -0.5%. Before, the layer gained only 0.25% on `regional` |
| 19 training rounds instead of 11, with longer steps | -0.4% |
| 6 runs per contribution instead of 3; steps that shrink with the round | No change |
| Runs only in the newest 40% of the history | +0.3% |
| A ridge penalty of 0.03 instead of 0.005 | +0.2% |

With an eighth of the members in the sample, a collect wave on machines with 400 devices took 1.1 s
instead of 0.4 s. The sample is now a 64th.

## Wrong guesses

- **That the gap to LightGBM lay in the model.** On the buildings and the profiles, it lay in the 1 to 4% of
  forecasts that `shifts.py` or the bounds override. On Thanksgiving an office stays at its base load;
  the fitted median day then scaled the night down too. The median now stops at the current level.
- **That restoring clipped load would help the chargers.** Adding the excess over 40 times the mean to
  forecasts that continue the load cost 0.9% on the profiles.
- **That a better model would widen the lead over `alone`.** On the households it is 2.1% after 40
  rounds; the first layer had 3.8%, but after 14 rounds, in which a lone device takes few steps.
  Four weeks of one device's readings nearly suffice for 51 weights. A wider lead probably needs a far larger
  model, which the radio budget excludes, or inputs from other devices at the time of the forecast.

## Memory

A one-device node had 110 MB at `--horizon 192`. Training the layer on 12 leads instead of all changed
nothing: the peak was an 8 MB copy of the correction's seasonal terms. Selecting from two views instead
gives 101 to 102 MB, against 97 MB at horizon 4. Arrays of 192 leads by 2,688 origins, of 2 MB each, remained;
[node-memory.md](node-memory.md) continues from there.
