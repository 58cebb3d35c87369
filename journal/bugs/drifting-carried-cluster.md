# A repartition took the members of a frozen or absent cluster

**Found by** an independent check of clients' records: `repartition_unfreezes_cluster` and
`repartition_replaces_cluster_without_majority`.

**Symptom.** After their first weekend, all members of a frozen cluster trained again under a new identifier. So did the connected
minority of a paused one.

**Cause.** The survey dropped only the signatures that still fit such a cluster. Its outliers stayed, and formed a cluster of their own.

**Fix.** Its members omit their signatures from the survey. [Stale landmarks](stale-landmarks.md) has the rule and its cost.

**Failed attempts.** The proposer dropped all signatures nearest to that cluster, which hid a new kind of load. It then kept
outliers that were over twice the surveyed members, which [hid a smaller cluster](frozen-cluster-absorbs-another.md).

**Test.** `test_a_frozen_or_absent_cluster_is_split_only_after_it_resumes` in `tests/simulator/test_drifting_clusters.py`.
