# A group kept the name of a much smaller cluster

**Found by.** An independent test of the core, with `group_named_after_smaller_cluster`.

**Symptom.** A cluster of 16 members still named its group after the other one had grown from 30 to 130. The same size decided
which cluster may average with its neighbor's model.

**Cause.** The size came from the partition, which no survey replaces while its landmarks fit.

**Fix.** The size is the head's member count.

**Not changed** until [level 2](smaller-cluster-names-group.md). 16 against 30 is still a tie, which the identifier breaks. The size class keeps single moves from renaming a group
in every region, and release 0.5.0 rejects a class above 32, which leaves no room for finer ones. The manual now states the rounding.

**Cost.** None.

**Test.** `test_a_cluster_that_has_grown_since_its_survey_names_its_group` in `tests/groups/test_catalog.py`.
