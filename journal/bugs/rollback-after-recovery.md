# A rollback across a recovery gave the wrong advice

**Found by** an independent review of the code, and reproduced on 3 real nodes. There is no script.

**Symptom.** A rollback to a version from before `recover` exited 2 and advised reconnecting the witnesses, which were
all connected.

**Cause.** `recover` starts chains under new identifiers, and a rollback searches only its cluster's present chain.

**Fix.** The error and the manual state the limit, which remains: a rollback into another chain would be a new feature.

**Cost.** None.

**Test.** `tests/operations/test_fleet_control.py`.
