# A recovery froze chains that had no model

**Found by** an independent test of the operator's tools: `recover_freezes_empty_chain`.

**Symptom.** The epochs of a horizon change and a later freeze were lost. After `recover`, no device
served a version until `fleet resume`.

**Cause.** `recover` applied all pending directives in one epoch. Only the proposer deferred a freeze.

**Fix.** If the restarted chains have no model, `recover` leaves the freeze and the directives after it
to the proposer. That also holds when `recover` is repeated.

**Cost.** The fleet trains its first new models before it shows as frozen.

**Test.** `tests/admin/test_recovered_models.py`.
