# `collect` accepted the files of another fleet

**Found by** an independent check of the promises (`collect_accepts_other_fleet`).

**Symptom.** The archive silently held another fleet's models.

**Cause.** Only the node's name was compared.

**Fix.** The data directory must have the fleet's identifier, and the history that or an earlier generation's.

**Cost.** None.

**Test.** `test_collect_refuses_the_files_of_another_fleet`.
