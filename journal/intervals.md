# Prediction intervals

The 80% interval must cover 76 to 84% on real meters. The first design took the quantiles of a device's
scaled errors over its whole history, which is 112 days at hourly steps. It covered 84.7% on the spring
buildings and 76.8% on the homes: scaling by the last day's volatility removes only part of the drift.

The second design weights those scores by `exp(-age / 7 days)`, and is the default. It samples 1,024
origins at the quantiles of that distribution instead of sorting with weights. The old interval remains the
unit of the residual layer, so models, medians and means are bit-identical.

## Comparison

Coverage is that of `meshfl simulate --rounds 40` on the whole fleet, one run each, the first design's at an
earlier commit. The other columns come from `interval_variants.py FLEET --horizon H
--stride N` (an experiment of commit 0472691), with one model for both designs and N chosen for 17 to 34 devices. Deviation is the mean
distance of a device's coverage from 80%, in points. A lower Winkler score is better.

| Fleet | Horizon | Coverage, first | Second | Deviation, first | Second | Winkler score, second over first |
|---|---|---|---|---|---|---|
| Households | 4 | 80.0% | 79.7% | 3.4 | 3.1 | 0.999 |
| | 96 | 79.2% | 78.7% | 3.1 | 3.3 | 1.004 |
| Buildings | 4 | 79.8% | 80.7% | 3.7 | 2.5 | 0.994 |
| | 24 | 78.4% | 80.5% | 4.2 | 3.3 | 1.014 |
| Profiles, autumn | 4 | 81.9% | 79.5% | 7.7 | 7.9 | 0.991 |
| | 96 | 80.4% | 78.7% | 5.0 | 4.4 | 0.985 |
| Homes | 4 | 76.8% | 78.8% | 4.7 | 3.1 | 0.999 |
| | 24 | 77.7% | 79.7% | 4.1 | 2.9 | 1.008 |
| Buildings until June 20 | 4 | 84.7% | 81.8% | 6.2 | 4.8 | 0.956 |
| | 24 | 82.2% | 79.4% | 4.5 | 3.9 | 0.978 |
| Profiles, winter | 4 | 82.3% | 81.9% | 8.8 | 8.2 | 1.002 |
| | 96 | 79.3% | 79.4% | 5.7 | 4.7 | 0.999 |

The week was chosen from three time constants after seeing ten of these rows, so they are no held-out test.
The choice is not critical: at horizon 4, the spring sample has 80.3%, 82.1% and 83.5% with 3, 7 and 14
days, against 85.6%. After a generated change of the noise by a factor of 2.4, the first design covers 67%
or 94%, and the second stays within the target (a test).

Fitting one group of leads takes 181 µs instead of 214, because both levels now share a sort; the first
implementation, on transposed arrays, took 384. The adjustment adds 3 µs to a single forecast of over
1 ms, and 9 µs to a batch of 96. These are measured minima of alternating runs at horizon 4.

## Rejected

- Nominal levels of 10% and 90% instead of 9.2% and 90.8% lower the coverage by about 1.5 points, to under 80% on five of six sets.
- A volatility exponent of 0.75 instead of 0.5 was expected to follow the season better. In a prototype it
  raised the spring sample to 87.7%, and the Winkler score by 3%.
- Scaling by the last day's mean change as well (exponent 0.25, a prototype) left it at 84.6%.
- The evaluation refits every 960 steps, and an hourly device every 96. That was not the cause: 85.9% with 96.

## Remaining weakness

On the profiles, coverage depends on the residual layer, since the interval is widened to include the
median. The experiment's autumn sample at horizon 4 has 75.6% with the layer and 70.4% without (first
design: 76.7% and 71.7%). The likely cause is loads that repeat one value exactly, just outside a bound.
