# An overload under way was dated at tomorrow's peak

**Found by.** An independent test of `meshfl overloads`.

**Symptom.** A feeder at 125% of its rating was listed with a time 19 hours ahead, that of a higher peak.

**Cause.** A row's only time was the step with the widest bound, which ignores the rating.

**Fix.** A row also has `onset`, the first step whose interval exceeds the rating in either direction. `timestamp` keeps its meaning.

**Cost.** The table has one more column. A node of 0.5.0 gives no onset.

**Test.** `test_an_overload_under_way_has_its_onset_at_the_first_step`.
