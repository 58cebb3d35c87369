# Validation forgot the best version after disk replacements

**Found by** an independent test of disk replacement: `disk_replacement_forgets_best_version`.

**Symptom.** A model that worsens in each round stayed at 1.1 times its best loss. After each disk had been replaced, it rose to 1.21.

**Cause.** Only the members' own state held the best model, and a blank member fetched only the head's. A round without any
comparison makes the head the best version.

**Fix.** A member that is drawn for the comparison fetches the best model along the tree before it trains. A proposer that lacks it
looks it up in the archives by its hash. If no member has compared it, the cluster waits for that lookup, for at most 2 epochs.
A model that is only committed again keeps its best version.

**Failed attempt.** At first every member fetched a best model that had outlasted an epoch, and the comparisons
returned it to the proposer. That did not cover the loss of all members' state at once. It was undone when
`test_a_device_with_many_sessions_recovers_from_a_long_radio_queue` failed, which later proved to be an unrelated livelock of the tree.
Keeping the hash without the model was rejected on paper: no comparison would then bound the loss at all.

**Cost.** At most about 32 more model transfers per cluster and round, and one skipped epoch for a cluster whose members and proposer
all lack the model (from the code). If no connected node has it, the head still becomes the best version.

**Tests.** In `tests/rounds/test_comparison.py`: `test_the_best_version_still_limits_the_loss_after_each_disk_was_replaced`,
`test_a_best_model_that_only_the_archives_hold_still_limits_the_loss` and
`test_the_best_version_survives_the_state_of_all_members_and_the_proposer`.
