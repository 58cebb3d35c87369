# A cold spell that began in a gap counted as a change of unit

**Found by** an independent test of overload alarms. A forecast from the next midnight on was 13 K colder than the last observation. It was ignored, and an overload had the probability 0.09 instead of 0.92.

**Cause.** A jump was taken between consecutive values, however many hours lay between them.

**Fix.** A jump of the temperature must exceed 10 K, plus 1 K for each missing hour, up to 25 K.

**Cost.** Across a gap of over half a day, a change to or from Fahrenheit is missed below about -10 C, where the scales differ by less.

**Test.** `test_a_cold_spell_that_starts_in_a_gap_is_no_change_of_unit`.
