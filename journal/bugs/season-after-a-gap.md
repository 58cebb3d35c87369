# After a gap, a low day counted as a new season, and a new season did not

**Found by.** The forecast tests.

**Symptom.** A solar site that resumed after 25 days with 15 low hours had an export overload probability of 0. One that resumed after half a year kept part of its summer export for five days.

**Cause.** A window shortens each long gap to two or three weeks, so both looked the same. The mixture was off for every site that exports, and the network kept all former days.

**Fix.** The window records how far it shortened the gap. After four months (two lowered the coverage of real substations from 73% to 64%), the former readings are omitted once a day shows far less export and the former import. The mixture is off only
while the newest day exports more than usual, where mixing would hide an overload.

**Rejected.** Omitting the former readings in a brighter season too. From a single day, the network forecast 23 kW for a night of 40 kW.

**Open.** An overcast first day after four to nine months omits the former readings until a clear day follows.

**Test.** `test_a_low_day_after_the_gap_keeps_the_export_of_a_solar_site`, `test_a_solar_site_is_forecast_in_its_new_season`, `test_a_dull_day_after_a_gap_keeps_the_export_overload` and
`test_a_shop_with_a_solar_plant_keeps_its_working_days_in_a_new_season`.
