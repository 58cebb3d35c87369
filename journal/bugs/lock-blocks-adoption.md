# One locked cluster blocked every adoption in its region

**Found by.** An independent test of the core, with `frozen_cluster_blocks_adoption`.

**Symptom.** While one cluster was frozen, 4 devices of a foreign kind in another cluster got no cluster of their own.

**Cause.** `may_adopt_clusters` refused an adoption if any cluster was locked.

**Fix.** As for a survey, only a lock that the head does not show yet defers it. A locked cluster keeps its landmarks, and its
members do not count toward the 4.

**Cost.** None.

**Test.** `test_a_lock_prevents_an_adoption_only_for_its_own_members` in `tests/groups/test_simulated_exchange.py`.
