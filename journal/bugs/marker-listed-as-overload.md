# One reading of -999 was listed as an export overload

**Found by** an independent test of [overloads beyond the bound](overload-beyond-the-bound.md). The row had a peak of +98 kW, on a feeder that had never exported.

**Cause.** Any newest reading beyond the bound raised the probability to 0.5, and the bound of an unseen sign is 0. Markers under 30 times the usual load are not removed as error codes.

**Fix.** The reading counts only if the forecast's median peak has its sign, and if it is no register limit (`can_be_code`). So a row's peaks always have the sign of its direction.

**Cost.** A true first export beyond the rating, and a true load within 0.4% of a register limit, are listed only from their second reading, as in 0.5.0.

**Test.** `test_a_newest_marker_is_no_overload`. The export case of `test_an_overload_beyond_the_bound_is_listed_as_under_way` now has a site that exports.
