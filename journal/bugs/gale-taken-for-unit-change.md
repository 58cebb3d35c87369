# A sudden gale counted as a change of the wind's unit

**Found by** the expected failure of [the previous fix](front-taken-for-unit-change.md). Release 0.5.0 had no such fault.

**Symptom.** A forecast ignored the wind for up to 7 days after a front that brought a lasting gale.

**Cause.** The detection saw only the overlaid values, in which a front and a conversion to km/h look alike.

**Fix.** A unit belongs to an issue. A jump within one forecast is no change. Between two issues, their means over the hours that both cover decide, so
neither the jump nor a gale is needed there. The former rule remains within observations, and between issues with under 12 common hours.

These are the shares of 150 to 400 windows in which a variable is ignored. The substations' wind and the buildings' temperatures are real; the issues, every 6 hours, and the changes are simulated. No constant was fitted.

| Weather | Before | After |
|---|---|---|
| Unchanged wind, half of it, and unchanged temperature | 0% | 0% |
| A sudden, lasting gale | 76% | 0% |
| A change to or from km/h | 93% | 94% |
| The same at half the wind | 23% | 85% |
| A change to or from Fahrenheit | 99% | 99% |

**Cost.** The issues are read again only if the means before and after an hour differ by about a conversion. That takes about 1 ms for a zone and origin.

**Open.** Without common hours, a step from 5 to 18 m/s has exactly the values of a change to km/h, so the three expected failures remain for that case.

**Tests.** `test_a_sudden_gale_in_regular_issues_is_no_change_of_unit`, `test_a_sudden_gale_within_the_first_forecast_is_no_change_of_unit`, `test_regular_issues_show_a_change_of_unit_in_a_weak_wind`.
