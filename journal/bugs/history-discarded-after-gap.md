# A low first reading after a long gap discarded the history

**Found by.** An independent test of the change that bounds a forecast after a long gap (bound-after-long-gap.md). No release had the bug.

**Symptom.** A feeder with a daily overload resumed after 25 days with 0 and 70 kW. Its forecast was 0 kW, with an overload probability of 0.
So was that of a solar site whose first, correct reading was near 0.

**Cause.** `remove_former_load` decided from any number of readings, and compared their second highest with the 5% quantile of the former magnitudes.

**Fix.** It needs four readings other than 0, and uses their highest. The former range is signed, so that of a site that imports and exports includes every low load.

**Cost.** For the first three readings of a far lower load, and while a meter reports only zeros, the bound is that of the former readings.

**Tests.** `test_initial_low_readings_after_the_gap_keep_the_daily_overload`, `test_a_solar_site_that_resumes_near_zero_keeps_its_export`.

**Open.** A generating site's first reading of a tenth of its usual load still scales the forecast, as in 0.5.0. The mixture is off for such a site until
it has a week of readings, since its usual day can be that of another season.
