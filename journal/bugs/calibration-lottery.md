# A reproducible calibration failed two tests that the selected one had passed

**Found by.** The forecast tests, after the calibration's command had been run without a selection among runs.

**Symptom.** A lone spike three steps ago raised a household's mean by 12%. A day after a rise by 40%, the households' total was 9% too low.

**Cause.** Runs with other seeds differ by several percent on such inputs, so the tests had passed by chance. A spike looked like the peak of a higher level. The drift term needed correlated days, which the first day of a cold spell lacks.

**Fix.** A single ended reading over 3 times all others is a gap; the bound excludes such a load anyway. The drift term also takes half of the part of a day's offset that exceeds its noise.
The parameter file stays that of the unselected run; [training it again](../deviations-that-end.md#the-calibration) only moved the failures.

**Cost.** The RMSE on real meters moves by under 1%, together with the mixture. The margins are thin: the day-ahead total is 6.6% too low, where the test allows 7%, and the drift's form was chosen with that test in view.

**Test.** `test_a_lone_spike_is_no_step[2]` and `[3]`, `test_the_day_ahead_total_of_households_follows_a_cold_day`, and `test_only_a_single_spike_that_has_ended_is_a_gap`.
