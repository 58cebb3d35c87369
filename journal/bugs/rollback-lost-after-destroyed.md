# `recover` dropped a rollback that a generation had renamed

**Found by** an independent test on real nodes.

**Symptom.** A rollback stayed pending through `recover --destroyed`. A later `recover` on the disks exited 0, and the frozen cluster served the model that the operator had rolled back from.

**Cause.** The generation renames the rollback's cluster, but its version is saved under the former identifier. `recover` looked only under the new one. The same mistake was in the
withdrawal of a rollback that commits at round 0: it named the new identifier and ended at version 0, so it withdrew nothing.

**Fix.** A version number is unique among a cluster's identifiers, so both lookups compare the cluster's number. A target from before a change of the model is ignored. The withdrawal ends at the head's epoch.

**Tests.** `test_recover_finds_the_target_of_a_rollback_that_a_generation_has_renamed`, `test_a_rollback_after_a_generation_withdraws_the_versions_of_the_former_cluster`.

**Cost.** None.
