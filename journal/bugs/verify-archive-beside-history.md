# `verify` refused an archive beside its own history

**Found by** an independent test of the operator's tools (`verify_refuses_archive_beside_its_history`).

**Symptom.** After `collect` wrote an archive into a node's directory, `verify` called the two files different runs.

**Cause.** Files with the same first entry were compared entry by entry, but an archive merges and reduces entries.

**Fix.** If one is an archive, the comparison uses only the boots and each boot's committed epochs. The longer file is read.

**Cost.** Such a pair is read up to twice more.

**Test.** `test_the_longer_of_an_archive_and_its_history_is_read` in `tests/checker/test_partial_histories.py`.
