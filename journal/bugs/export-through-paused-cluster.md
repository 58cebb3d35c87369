# `export` refused a gateway whose cluster was paused

**Found by** an independent test of the operator's tools (`export_refuses_frozen_gateway_with_expiry_warning`).

**Symptom.** With a freeze and a warning of an expiring certificate, `export --url` said that the node takes no part in
rounds, and `status` listed the freeze as a fault.

**Cause.** Both compared the whole `reason` with the text of a freeze. A cluster with too few members or updates did not
count as current either.

**Fix.** They compare its start. For `export` and the dashboard, every pause of a cluster shows that its device follows
the epochs.

**Cost.** None.

**Test.** `test_an_expiry_warning_turns_no_freeze_into_a_fault`. The other two pauses have no test.
