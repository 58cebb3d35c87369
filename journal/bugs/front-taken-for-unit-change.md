# A front counted as a change of the wind's unit

**Found by** an independent test of the [detection of such changes](weather-unit-change.md). After a drop from 5 to 1.5 m/s within an hour, the error was 19 kW instead of 3.4 kW.

**Cause.** A front, or the boundary between two issues, has the jump and the lasting ratio of a conversion to km/h.

**Fix.** The higher mean must also be a gale, 17.2 m/s. No rule on the values separates the two cases, so this one favors correct input.

**Test.** `test_a_front_within_one_hour_is_no_change_of_unit`.

**Cost.** A change of unit is missed if the wind in km/h averages under 4.8 m/s, so the earlier detection rates of the wind no longer hold. A sudden, lasting gale is
still taken for one. Both have an expected failure.

[Comparing issues](gale-taken-for-unit-change.md) later removed both costs wherever two issues overlap.
