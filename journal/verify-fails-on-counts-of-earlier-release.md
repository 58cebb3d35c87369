# `verify` failed on the counts of release 0.3.0

Found by an independent test of the operator's tools (`verify_fails_on_counts_of_earlier_release`). A
fleet that was upgraded just after a partition had an `overcount`.

**Cause.** The first record of this release inherits the former's upper bounds.

**Fix.** After a record of an earlier release, `overcount` applies once every device has a label.
Counting the excess as a surplus failed: it also excused stalls.

**Test.** `test_a_count_of_release_0_3_is_excused_until_all_have_labels` in
`tests/checker/test_liveness.py`.
