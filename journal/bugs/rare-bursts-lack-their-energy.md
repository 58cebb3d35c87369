# The mean lacked the energy of rare bursts

**Found by.** The forecast tests.

**Symptom.** A load of 1 kW with bursts of 50 kW in 4% of the time had a `load_kw` of 1.2 kW, for a mean of 2.9.

**Cause.** No quantile shows such bursts, and the calibration moves the mean by at most 8 times the interval's deviation, which limits the harm of a fault.

**Fix.** `analog/floors.py` keeps the mean at or above the usual load plus that of the bursts. Bursts count only as far as half of the three-day blocks show them, and not if they recur weekly.

**Cost.** The Swiss households' RMSE is 0.533 instead of 0.532, and their bias falls from -0.5% / -1.2% to -0.2% / -0.8% (4 leads / a day, measured offline).

**Test.** `test_the_mean_has_the_energy_of_rare_bursts` and `test_bursts_of_two_days_do_not_raise_the_mean`.
