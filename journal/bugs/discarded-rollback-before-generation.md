# A discarded rollback from before `recover --destroyed` stayed in effect

**Found by** an independent test of the operator's commands: a frozen cluster kept the discarded rollback's model.

**Cause.** `rollback_ranges` listed only the withdrawals under the cluster's present identifier. A first change only added a warning, on the wrong assumption that the former versions are out of reach.
The proposer already searches under the signed identifier, for a rollback that crosses a generation.

**Fix.** `rollback_ranges` includes the former identifiers, `replaced_cluster_ids` names them, and the reversal is signed with that identifier. Like any rollback, it fails if no reachable device has the version.
With an inferred fork, such ranges are not reversed, since `recover --train-from` leaves one without a directive.

**Tests.** `test_a_resolution_restores_the_frozen_model_after_a_discarded_rollback[True]`, `test_an_inferred_fork_reverses_no_version_that_a_recovery_has_selected`.
