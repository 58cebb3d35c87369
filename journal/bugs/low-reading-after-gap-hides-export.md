# One low reading after a long gap hid a daily export overload

**Found by** an independent test of forecasts after gaps.

**Cause.** The network scaled the day by that reading. The [mixture](../deviations-that-end.md) would have kept the usual day, but it is off for a week after a generating site's long gap, since the season may have changed.

**Fix.** Neither an outage nor under half a day of readings shows a season, so the mixture stays on for those. Of 50 generated resumptions with up to 10 hours of low
readings, 49 now have an overload probability of 0.1 or more, where 2 had.

**Cost.** None on the real meters, which have no such gap. A low load that lasts over half a day in that week still counts as a new season.

**Tests.** `test_a_solar_site_that_resumes_with_a_low_reading_keeps_its_export`, `test_a_solar_site_that_resumes_with_an_outage_keeps_its_export`.
