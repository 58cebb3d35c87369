# A repartition took the members of a frozen or absent cluster

**Found by** an independent check of clients' records: `repartition_unfreezes_cluster` and
`repartition_replaces_cluster_without_majority`.

**Symptom.** After their first weekend, all members of a frozen cluster trained again under a new identifier. So did the connected
minority of a paused one.

**Cause.** The survey dropped only the signatures that still fit such a cluster. Its outliers stayed, and formed a cluster of their own.

**Fix.** It drops all signatures that the rule assigns to that cluster. Its outliers count as new once it is resumed or regains its majority.

**Failed attempt.** Dropping all outliers failed `test_a_repartition_keeps_an_absent_cluster_and_silent_members`, in which new devices are nearest to an
absent cluster. So they stay if they are over twice its surveyed members.

**Cost.** A smaller new kind of load that is nearest to such a cluster gets no cluster of its own until then. A device that drifts clearly
nearer to another cluster still moves.

**Test.** `test_a_frozen_or_absent_cluster_is_split_only_after_it_resumes` in `tests/simulator/test_drifting_clusters.py`.
