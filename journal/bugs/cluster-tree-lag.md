# A member that missed one delta

**Found by** an independent test of the aggregation modes: `member_lags_in_cluster_tree_modes`.

**Symptom.** With cluster trees, sampling and rounds under 1.5 s, a connected member served none of up to 17 rounds.

**Cause.** Pushes are deltas, which a member without the base cannot apply. It asked for the whole model only after a timer
of 1.5 s, when the caches had already dropped that model.

**Fix.** A member that commits a new head while it still waits for an earlier one asks the shared tree at once. A shorter
timer would only move the round interval at which the lag appears.

**Cost.** Such a member fetches one whole model over the shared tree.

**Test.** `test_an_unsampled_member_that_missed_a_delta_catches_up_during_short_rounds` in `tests/rounds/test_cluster_trees.py`.
