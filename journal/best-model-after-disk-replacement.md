# Validation forgot the best version after disk replacements

**Found by** an independent test of disk replacement: `disk_replacement_forgets_best_version`.

**Symptom.** A model that worsens in each round stayed at 1.1 times its best loss. After each disk had been replaced, it rose to 1.21.

**Cause.** Only the members' own state held the best model, and a blank member fetched only the head's. A round without any
comparison makes the head the best version.

**Fix.** A member fetches a best model that has outlasted an epoch. A collect wave names those that the proposer lacks, and the
comparisons return them, so the path to the root can supply it.

**Still open.** If all members lose it at once, as when a cluster lives on one node, one round forgets it. Keeping its hash without
the model was rejected on paper: no comparison would then bound the loss at all. A lookup in the archives needs the version's
number, which no record has, and a pause until the members have the model. That was not attempted.

**Cost.** One more model transfer for each blank member or new proposer (from the code).

**Tests.** In `tests/rounds/test_comparison.py`: `test_the_best_version_still_limits_the_loss_after_each_disk_was_replaced`, and the
expected failure `test_a_best_model_that_only_the_archives_hold_still_limits_the_loss`.

At first, devices that still waited to join fetched the model too. On radio, their retries then merged
less, and `test_retries_of_a_whole_subtree_are_merged_and_expire` failed.
