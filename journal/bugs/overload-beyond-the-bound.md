# An overload under way had a probability of 0

**Found by** an independent test of overload forecasts. A feeder with a usual peak of 40 kW and a rating of 110 kW read 165 kW.

**Cause.** No forecast value exceeds 1.8 times the second highest reading, and the probability came from those values alone. The real meters of the manual have 17 readings
of over 1.8 times the highest of the previous 29 days. After 14 of them, the load exceeded that bound again within 4 steps.

**Fix.** The values in kW keep the bound. If it excludes the newest reading, the probability of each rating below that reading is at least 0.5. The row of `overloads` has the reading's direction, and its onset is the first step.
The real share is higher, but it rests on few events, and on data from which the publishers may have removed faults. The mixture gives 0.2 to 0.9 to a spike within the bound.
A first version had 0.3, with which `overloads` omitted the row by default.

**Rejected.** Letting `peak_upper_kw` exceed the bound would break a promise, and let one faulty reading set it.

**Cost.** A lone faulty reading above the rating is listed until the next reading, unless it is an error code. Such a row has a `peak_upper_kw` below its rating.

**Tests.** `test_a_newest_overload_far_above_the_usual_peak_can_continue`, `test_an_overload_beyond_the_bound_is_listed_as_under_way`.
