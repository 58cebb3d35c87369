# An added constant load is forecast as a factor (open)

**Found by.** An independent test of forecasts, with `added_constant_load_forecast_as_multiple`.

**Symptom.** After 150 kW were added to an office of 20 and 100 kW, it was forecast at 460 kW each morning and
under 55 kW each evening, for five days.

**Cause.** A shift is fitted to two flat hours, and older days are rescaled by a factor.

**Fix.** None. Two mechanisms were built and removed. A shift added a constant if that explained the last four
days better, and a transform mapped older days to newer ones by a cross-validated line. They fixed the script, but a
transform also fitted episodes that then ended, and outlasted them: [a holiday](office-after-holiday.md),
[a weekend transfer](office-after-weekend-transfer.md), [a stuck sensor](office-after-stuck-sensor.md) and
[overcast days](solar-after-overcast-days.md). Those are more common than a lasting transfer.

**Test.** The cases of `tests/learning/test_added_loads.py` and `test_higher_base_loads.py` that are expected to fail.

## Sweep of episodes

Narrower rules were compared on 512 seeded devices: 8 kinds of load with peaks near 100 kW, with no episode or with
up to 10 days of reduced activity, a transfer, a stuck sensor, a higher standby load, a factor, zeros or an error code. The
table counts those of 25,838 local forecasts, during an episode and for six days after it, whose MAE changed by over 20 kW.

| Attempt | Better | Worse | Example of a worse forecast |
|---|---|---|---|
| A transform only if it also predicts every run of the newest readings better | 269 | 42, on 27 devices | 37 kW for 65 after a holiday, instead of 61 |
| The same, with an offset and no slope | 269 | 38, on 24 | 128 kW for 90 after a transfer, instead of 91 |
| Only the shift's constant | 138 | 7, on 6 | 278 kW for 0 during a transfer, instead of 0 |

A check at the time of a fit cannot see an episode that ends during the fit's two days. The last rule fixed none of
the failing schedule tests. Keeping two fits per device and selecting one for each forecast was not tried.

**Since then,** the [analog network](../serving-without-rules.md) has replaced this rule. Most of these cases pass, and the README lists the rest.

## An offset step

The rest were single leads at the hours when the site's own load switches, at which the network averaged days with and without the added load. `learning/offset_steps.py` compares the last week with the three before it.
If one run of 12 hours or more with a constant offset explains it, the network forecasts from the readings without that offset. An offset that lasts is added again, with the prior of its duration.
The decision is made anew for each forecast, so it cannot outlast an episode.

On 150 generated offices each, with origins at a switch, the forecasts that were over 20% off fell from 8 to 5 for a lasting offset, and from 7 to 0 for an ended one. The real fleets' scores do not change.
An error limit that was relative to the offset alone also accepted a large noisy load and a cold spell, and raised the pinball loss after 100 hours from 0.1328 to 0.1344. It is now relative to the site's range too.

**Test.** `test_a_small_added_load_stays_on_its_first_evening`, `test_the_schedule_continues_on_top_of_an_added_load` and `test_an_office_keeps_its_schedule_after_a_weekend_transfer`.

**Removed.** That rule is in commit b926ab5c. It applied to none of 62,396 forecasts of the real meters, and two independent tests found three ordinary loads whose overload it hid.
The last was a new load from Monday to Friday, which it took for an ended transfer on Sunday: the probability fell from 1.0 to 0. That is worse than the bug, which is open.
