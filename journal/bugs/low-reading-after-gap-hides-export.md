# One low reading after a long gap hid a daily export overload

**Found by** an independent test of forecasts after gaps.

**Cause.** The network scaled the day by that reading. The [mixture](../deviations-that-end.md) would have kept the usual day, but it is off for a week after a generating site's long gap, since the season may have changed.

**Fix.** Under half a day of readings shows no season, so the mixture stays on until then.

**Cost.** None on the real meters, which have no such gap. An outage in the rest of that week still has no alternative.

**Test.** `test_a_solar_site_that_resumes_with_a_low_reading_keeps_its_export`.
