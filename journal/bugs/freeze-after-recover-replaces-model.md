# A freeze after a recovery replaced the model

Found by an independent test of the operator's tools (`freeze_after_recover_replaces_model`). In a fleet
whose horizon had ever changed, one more round was trained first.

**Cause.** A freeze waits for a chain's first model. The planner inferred its absence from the version
number, which is 0 for a recovered model.

**Fix.** It tests for the model itself.

**Test.** `test_a_freeze_keeps_a_recovered_model_of_a_changed_horizon` in
`tests/admin/test_recovered_models.py`.
