# Validation forgot the best version after disk replacements

**Open. Found by** an independent test of disk replacement: `disk_replacement_forgets_best_version`.

**Symptom.** A model that worsens in each round stayed at 1.1 times its best loss. After each disk had been replaced, it rose to 1.21.

**Cause.** Only the members' own state held the best model, and a blank member fetched only the head's. A round without any
comparison makes the head the best version.

**Failed attempt.** A member fetched a best model that had outlasted an epoch, and the comparisons
returned it to a proposer that lacked it. The script passed, but two fault tests on radio failed.
Sparing the devices that wait to join mended `test_retries_of_a_whole_subtree_are_merged_and_expire`. In
`test_a_device_with_many_sessions_recovers_from_a_long_radio_queue`, a device still served no version
for 30 minutes. That is worse than this bug, so the change was undone. The cause of that stall was not
traced, and may lie elsewhere.

Keeping the hash without the model was rejected on paper: no comparison would then bound the loss at
all. A lookup in the archives needs the version's number, which no record has.

**Tests.** Expected failures in `tests/rounds/test_comparison.py`:
`test_the_best_version_still_limits_the_loss_after_each_disk_was_replaced` and
`test_a_best_model_that_only_the_archives_hold_still_limits_the_loss`.
