# `recover` could take a withdrawn model from a witness

**Found by** a review of the code. It was not reproduced on running nodes.

**Symptom.** Every model since a committed rollback is lost. A disk that knows the rollback has saved a withdrawn version, and no
disk stopped between that version and the rollback. `recover` selects the withdrawn version, and prints its number.

**Cause.** No record holds the version at which a rollback committed, so later versions cannot be told from withdrawn ones.

**Fix.** The policy [records each withdrawal](../recorded-withdrawals.md).

**Test.** `test_a_withdrawn_model_is_avoided_without_a_disk_from_before_the_rollback` in
`tests/admin/test_displaced_rollbacks.py`.
