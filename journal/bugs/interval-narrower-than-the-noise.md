# The interval was narrower than the newest noise

**Found by.** The forecast tests of 0.4.0.

**Symptom.** Three weeks after a load's noise had grown from 5% to 12%, the 80% interval covered 68%.

**Cause.** The network takes its width from analogs of up to 56 days, whatever their noise was.

**Fix.** Second differences of the newest 168 steps give the noise that no forecast can explain. If it is normal and under 30% of the load, no bound is closer to the median than its 90% quantile (`analog/floors.py`).

**Rejected.** The same floor for all loads covered 87% of the households' loads, for 2% more pinball loss. With only the test of normality it was 83% and 1.4%, since heaters that switch pass that test.

**Cost.** None in the pinball loss of any real fleet, to three digits.

**Test.** `test_the_interval_stays_calibrated_after_the_noise_level_changes`.
