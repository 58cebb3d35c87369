# A merge dropped the silent members of the ended cluster

**Found by** an independent test of cuts (`merge_drops_silent_members_from_counts`).

**Symptom.** Eight members were cut off while their cluster merged into another. The counts then added up to 44 of 52, and the
merged cluster saved versions with 12 of its 24 devices.

**Cause.** The member table labeled them as uncounted, since their cluster had no index in the new partition.

**Fix.** Their labels, their pending joins and the count of those without a label pass to the cluster that most of their landmarks join.

**Cost.** A small successor can pause until they return or are revoked. A device without a label joins again when it returns.

**Test.** `test_the_silent_members_of_a_merged_cluster_count_in_its_successor` in `tests/simulator/test_partition_counts.py`.
