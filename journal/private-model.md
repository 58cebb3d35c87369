# The private model and the guard

**Problem.** A false update can pass validation, and then raises the error of every member. A prototype trained a private `linear` model on each device,
and tracked both models' errors with a half-life of 12 hours. That needs state, and 0.7 s of training per device.

**The private model is the shipped network.** It already fits profiles and autoregressions to the device within each forecast, and its error is
[within 3%](analog-network.md#figures-at-commit-07684d0f) of the cluster's. Nothing is trained at a start.

## The guard

A forecast must stay a function of the readings and the version, and the version changes in every round, so past errors cannot be kept.

| Option | Result |
|---|---|
| Replay both models at 24 origins for every forecast | Not built: 25 times the cost |
| Cache a replay for some hours | Not built: its key holds the version, which lasts for one round |
| Compare only the expert's recent errors | The network does that already. It misses a false adapter |
| **Replay only where both models disagree now** | The private forecast shares all inputs, and costs one more pass of the network at 4 leads |

A loss that is 10% higher needs a shift of about a fifth of the interval's width (computed for normal errors). Under sound models, 0.2% to 0.7% of 600 forecasts each on buildings,
households and substations disagreed that much, so replays add 5% to 17% on average. While a false version is served, most forecasts cost 25 times as much.

The table gives the MAE over the private model's, for 150 forecasts under a cluster's own adapter with its sign flipped and two sizes. Random adapters of that size did almost no harm.

| Fleet | Unguarded | Guard with 2.5 standard errors, on an earlier adapter | With 1.5 (kept) |
|---|---|---|---|
| Households, 4 leads | 1.16 and 1.45 | From 1.20 and 1.57 to 1.08 and 1.11 | 1.06 and 1.05 |
| Substations, 4 leads | 1.16 and 1.51 | From 1.17 and 1.54 to 1.08 and 1.19 | 1.07 and 1.04 |
| Buildings, a day | 1.06 and 1.22 | From 1.07 and 1.24 to 1.04 and 1.08 | 1.03 and 1.04 |

Losses are clipped at 3 times their upper quartile, since one faulty reading would otherwise make both equal for two days.

## Versions of another network

A version used to be refused if the shipped files had changed. Keeping each released network would also keep the code of its inputs. An adapter gains about 1%, and a cluster
trains it anew, so such a version now opens with its linear stages and an adapter of zeros. That also lets a release open the versions of a later one.
