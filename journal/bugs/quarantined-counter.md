# A quarantined store's commit counter kept rising

**Found by** an independent test of storage, from the code; there is no script. The original in `corrupt-<time>/` seemed
to lack every commit that the node made after the repair.

**Cause.** The repair hard-linked the counter file, which the new store goes on writing in place.

**Fix.** It copies that file. **Cost.** One disk block per repair.

**Test.** `test_later_commits_leave_a_quarantined_store_unchanged` in `tests/node/test_store_crashes.py`.
