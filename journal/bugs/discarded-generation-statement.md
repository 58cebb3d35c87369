# Ending a conflict could discard the start of a generation

**Found by** a review of release 0.5.0, by reading.

**Cause.** `publish --keep` kept the revocations of `recover --destroyed`, but not its StartGeneration, although a quorum may have accepted the first record.

**Fix.** The command signs it again if a discarded branch that it has seen holds one. Refusing `--keep fleet` instead would not cover `--keep local`.

**Test.** `test_the_start_of_a_generation_outlasts_its_branch`.
