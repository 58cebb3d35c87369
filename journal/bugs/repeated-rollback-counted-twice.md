# A second conflict left a discarded rollback in effect

**Found by** an independent test with two conflicts, whose rollbacks had the same target.

**Cause.** `publish --keep` compares the kept chain's rollbacks with the committed ones, by target. The first resolution had signed a kept rollback again, so the chain had it twice, although it ran once.

**Fix.** A repetition that was signed with a resolution does not count.

**Later.** [A kept rollback that failed](failed-rollback-hides-discarded-one.md) counted too.

**Test.** `test_a_rollback_that_a_resolution_has_repeated_counts_once`.
