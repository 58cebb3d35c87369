# Device indexes ran out without a warning

**Found by** a review of the costs that grow with time.

**Symptom.** The first sign was the refusal of an enrollment, after 17 days at 5% an hour in one region of 400,000 (computed).

**Cause.** Indexes are never reused, and nothing reported how many were left.

**Fix.** Each enrollment warns once over half are used, and names `device replace`, which takes none.

**Tests.** `test_an_enrollment_warns_once_half_of_the_indexes_are_used`.

**Cost.** None.
