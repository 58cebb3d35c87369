# The corrections of the served forecast applied to loads that only resembled their cases

**Found by.** An independent comparison of [those corrections](../known-forecast-failures.md) with the code before them, on real nodes.

**Cause.** Each rule had checked the evidence for its case, but not for the nearest other explanation. The real fleets' mean scores hid that, since each rule applies to under 1% of their origins.

| Symptom | Fix |
|---|---|
| A continuous plant's holiday was an offset of -100 kW, and the next day's overload was omitted | An offset is positive, and exceeds the peaks of the earlier weeks |
| The second run of a new weekly load was removed as an ended offset | The same |
| A site that is closed on two weekdays was forecast to work on the second | Work does not resume on a weekday that is usually idle |
| A real household's higher base load multiplied its heater by up to 18 | A further condition did not suffice, and [the rule was removed](../household-steps.md#a-fourth-attempt-evidence-against-the-devices-own-past) |
| Bursts raised the mean on rest days, after they had stopped, and for single faulty readings | They count by day type, within the newest nine days' limit, and from two readings on |
| Bursts of working days raised an alarm on a Sunday | The same weekday of the last two weeks must have had one |
| Five single readings in W, or codes beside one spike, became a load | A start needs a run of several readings, and no code |
| Two evenings after a long gap removed a solar site's history | A season needs readings at 90% of the times of day |
| A new sensor's readings of 0 and 5000 kW gave 5000 kW | A lone 0 needs two other readings |

A second comparison found seven more:

| Symptom | Fix |
|---|---|
| A new load of five weekdays was an ended offset | [That rule was removed](added-constant-load.md#an-offset-step) |
| A plant that had closed on the last two Tuesdays, or whose second idle morning had begun, was forecast to work | Work resumes neither after an idle day a week ago, nor after idle working hours of the same day |
| A pump that had stopped, or rests on Mondays, kept its bursts in the mean | They end after a run of days without one whose probability is under 2%, lately or on that weekday |
| It also kept its alarm, and had one on a listed holiday | The peak has the same limit, and counts only days of the same type. Requiring bursts in the mean instead lost the alarms of exports and new pumps, as a third comparison showed |
| A new season after two months lowered the coverage of real substations | It takes four months |

On the real meters, that comparison found the pumps' Brier score and the interpolation clearly better, the two floors about neutral, and the usual peak's MAE 1 to 3% worse at its 92 origins. The idle days applied at only 10.

**Cost.** A load that is transferred away is left to the network.

**Test.** `tests/learning/test_forecast_corrections.py`.
