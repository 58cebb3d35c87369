# A repeated recovery kept an outdated model

**Found by** an independent test of the operator's tools: `repeated_recover_keeps_older_model`.

**Symptom.** A second `recover`, with more disks, kept the older model that the first one had chosen.

**Cause.** The search followed a cluster's former identifiers only if its head had no model.

**Fix.** While a chain is at round 0, `recover` selects its origin again. Each generation records the
pending rollbacks that it applied, so that a repetition does not bring back a withdrawn model.

**Cost.** One entry per pending rollback in `generations.json`.

**Test.** `tests/admin/test_recovered_models.py`.
