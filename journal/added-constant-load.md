# An added constant load was forecast as a factor

**Found by.** An independent test of forecasts, with `added_constant_load_forecast_as_multiple`.

**Symptom.** After 150 kW were added to an office of 20 and 100 kW, it was forecast at 460 kW each morning and
under 55 kW each evening, for five days.

**Cause.** A shift was fitted to two flat hours, and older days were rescaled by a factor.

**Fix.** A shift adds a constant if that explains the last four days better. `learning/transforms.py` maps older
days by a line. Over 16 generated additions and removals, the forecasts that were off by over 30% fell from 216 to
52, and those of 12 multiplied loads stayed at 21.

The first version looked for a line only at the steps of `levels.py`. An added load changes the weekly cycle, so
that missed the transfer back, and left the history 150 kW too high.

A sweep of 320 generated episodes then showed that a line outlasted its episode by days. The newest line is now
dropped once two hours of readings are closer to the earlier load.

**Cost.** A line still lasts until the next fit. In the six days after a small episode of 18 kW, the MAE is 2.1 kW
instead of 1.0, and during it 4.2 instead of 6.2. After days of low solar power, single forecasts are off by up
to 110 kW instead of 41. The buildings' day-ahead MAE rose by 0.2% and their RMSE by 0.4%, on every fifth one. The first switch
remains ambiguous. An addition that stays within the band by day starts no shift before the evening:
`test_a_small_added_load_stays_on_its_first_evening` is expected to fail.

**Test.** `tests/learning/test_added_loads.py`.
