# A revised wind forecast counted as a change of unit

**Found by** an independent test of [the comparison of issues](gale-taken-for-unit-change.md). An issue revised 4 m/s to 11 m/s, and the forecast's error rose from 14 to 34 kW.

**Cause.** Only the two issues' means over their common hours were compared.

**Fix.** The first common hour must differ by the conversion's factor too. A conversion applies to every hour, whereas a revision starts from the current wind.

**Cost.** A conversion is missed if the issues' first common hour differs by under 1.9 times, which needs a large forecast error or a calm. The detection rates of the earlier entry were not measured again.

**Open.** An issue that nearly triples the wind from its very first hour has the values of a conversion, and counts as one.

**Test.** `test_a_revised_wind_is_no_change_of_unit`.
