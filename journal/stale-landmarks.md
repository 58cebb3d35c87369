# Stale landmarks dissolved a frozen or absent cluster

**Found by** an independent test of repartitions: `stale_landmarks_dissolve_frozen_cluster` and
`stale_landmarks_end_cluster_without_majority`.

**Symptom.** After a drift of the whole fleet, the connected members of such a cluster trained in another one, and their chain ended.

**Cause.** The cluster kept its landmarks while the others got new ones, which were then nearer to its members.

**Fix.** Each device applies one rule to its survey answer, its choice and its request to move: no established member enters or leaves
a carried cluster. A cluster that resumes is surveyed in the first wave in which its members may ask to move.

**Rejected on paper.** A veto on the counted choices misses moves between repartitions, and blocks the other clusters during a freeze.

**Cost.** A member whose load changes stays in a frozen cluster. A repartition waits one epoch if a cluster becomes carried during
its survey. Moves wait one epoch after a partition. With 3 outliers in the fleet, a cluster that resumes causes one survey.

**Open.** If no repartition can follow the resume, as with a quarter of the fleet absent, the members move by the stale landmarks.
Marking those in the partition should fix it, but a new field changes the identifiers of stored partitions. That was not tried.

**Tests.** `test_a_carried_cluster_keeps_members_that_are_nearer_to_new_landmarks` and
`test_a_resumed_cluster_with_stale_landmarks_keeps_its_members` in `tests/simulator/test_drifting_clusters.py`.
