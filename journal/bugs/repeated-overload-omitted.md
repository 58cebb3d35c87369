# An overload under way was omitted after an earlier one, or at its second reading

**Found by** an independent test of overload alarms. After one overload 10 days earlier, a reading of 165 kW on a rating of 110 kW had the probability 0. A standby
site of 2 kW that drew 400 kW was listed at its first reading, and not at its second. A pulse of one minute at the start of a step was listed.

**Cause.** The [least probability of 0.5](overload-beyond-the-bound.md) applied only to a reading beyond the forecast's bound. Any earlier high reading lifts that bound. And an incomplete step counted in full.

**Fix.** It applies beyond 1.8 times the median daily peak, which a few overloads do not move. Until half of a step has passed, its rest is taken from the previous step.
A second test found that a first version counted an hourly meter's newest reading toward that median, and gave five minutes only a ninth of the weight.

Measured with the private model and 4 leads, at 2,500 origins of each real fleet whose newest reading exceeds the rating, which is the 90% quantile of the daily peaks:

| The least probability applies to | Households: raised origins, and the share that continued | Their Brier score, from 0.089 | Buildings, from 0.057 |
|---|---|---|---|
| Every overload under way | 606, 25% | 0.108 | 0.068 |
| 1.5 times the median daily peak | 105, 34% | 0.090 | 0.057 |
| 1.8 times, the factor of the bound | 46, 43% | 0.088 | 0.057 |

The first row was the simplest rule, but the forecast is already calibrated for marginal overloads. The factor was chosen on these meters.

**Cost.** A weekly load that ends now is listed for one more step.

**Tests.** `tests/learning/test_present_overloads.py`.
