# `verify` failed on the counts of release 0.3.0

Found by an independent test of the operator's tools (`verify_fails_on_counts_of_earlier_release`). A
fleet that was upgraded just after a partition had an `overcount`.

**Cause.** The first record of this release inherits the former's upper bounds.

**Fix.** After a record of an earlier release, and until every device has a label, a device without one may count in
every cluster. All others count once, in each cluster's count and in the total, and a count rises only by joiners. Counting the excess as a surplus failed: it also excused
stalls. Skipping the rule failed an independent check: a count of 100,000 among 700 devices passed. A second review found that
the roster's size as the only limit still let one unlabeled device excuse any excess.

**Test.** `test_a_count_of_release_0_3_is_excused_until_all_have_labels` in
`tests/checker/test_liveness.py`.
