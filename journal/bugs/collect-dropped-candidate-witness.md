# `verify` reported too few witnesses on the archives of `collect`

Found by an independent test of the checkers: a holder stopped between a candidate and its commit, and returned with a blank disk. Its histories passed, and their archives violated P1.

**Cause.** `collect` kept a persist event only for models that the node had served or still listed. That holder had done neither.

**Fix.** A model is dropped only if it is known to belong to other clusters than the device's.

**Test.** `test_an_archive_keeps_a_witness_that_stopped_between_the_candidate_and_its_commit` in `tests/checker/test_partial_histories.py`.

**Cost.** The archive of a relay also names the other clusters' candidates that it stored, with one hash each.
