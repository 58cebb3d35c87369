# A freeze held a chain without a model

Found by an independent test of the operator's tools (`recover_with_two_voters_freezes_empty_chain`).
With two survivors after `recover`, the freeze took effect before a third member had rejoined, so no
device ever served a version.

**Cause.** A freeze waited 3 epochs for the first model. Three earlier fixes adjusted that wait, but any
wait can end too early.

**Fix.** A frozen cluster without a model trains its first one.

**Test.** `test_a_cluster_that_cannot_train_does_not_block_a_freeze` in
`tests/simulator/test_directives.py`.
