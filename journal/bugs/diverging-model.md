# A diverging model passed every validation

**Found by.** A test of the documented limits, with `diverging_model_passes_validation`.

**Symptom.** A custom model whose error was 5 times the load, and grew in each round, committed every version with a
`validation_loss` of 4 and no failure.

**Cause.** Each loss was clipped to 4 before the comparison, so all such models were equal.

**Fix.** A device scales its losses together until the lowest is at most 4, and clips them at twice the lowest, or at 4 if
that is more. Nothing changes where the lowest loss is under 2.

**Rejected.** Scaling by the highest loss. One diverged candidate would then flatten the differences between the others.

**Cost.** A device can add up to 8 to a sum of losses, instead of 4.

**Test.** `test_a_worse_model_has_a_higher_loss_at_any_error` in `tests/learning/test_validation_loss.py`.
