# Versions above 2^48 were not listed

Found by an independent test of the operator's tools (`late_recover_hides_all_versions`). After a
recovery from December 2034 on, or under such a clock, listings were empty.

**Cause.** Queries and messages ended at 2^48, but `recover` had its own limit of 2^53.

**Fix.** One limit serves all.

**Test.** `test_the_highest_versions_can_be_downloaded` in `tests/admin/test_recovered_models.py`.
