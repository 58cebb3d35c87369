# A cluster that drifted as a whole lost its identifier

**Found by** an independent check of clients' records, as a lead, and reproduced in the simulator. It has no script.

**Symptom.** The same 31 devices got a new identifier and restarted at round 1, or took the chain of another cluster.

**Cause.** A survey has no memberships. The plan took the nearest former landmark of each new signature for its cluster.

**Fix.** The choice wave counts the members by former and chosen cluster. If the counts contradict an inherited identifier, the proposer
corrects the plan and repeats that wave once. Memberships in the survey were rejected on paper: a supernode mixes them.

**Cost.** About 5 bytes per pair of clusters in a repartition's choice answer (computed), and one more wave after a correction.

**Test.** `test_a_cluster_that_drifts_as_a_whole_keeps_its_identifier` in `tests/simulator/test_drifting_clusters.py`.
