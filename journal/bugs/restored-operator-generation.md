# New nodes of an earlier generation

**Found by** an independent test of the operator's tools: `restored_operator_directory_uses_old_generation`.

**Symptom.** After a restore of `operator/` from before `recover`, `enroll` and `replace` wrote nodes that the fleet
refused.

**Cause.** Commands compared the fleet with `generations.json`, and took the `fleet_id` of new nodes from the registry.

**Fix.** The registry takes the newest generation's identifier if a reached node runs it. Otherwise the command is
refused, since the recovery may have been interrupted.

**Cost.** None.

**Test.** `test_an_operator_directory_from_before_a_recovery_writes_current_nodes` in `tests/admin/test_stale_state.py`.
