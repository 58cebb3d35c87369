# A repeated recovery ignored a surviving model

**Found by** an independent test of the operator's tools: `repeated_recover_ignores_surviving_model`.

**Symptom.** A second `recover`, with more disks, still reported that no model of a cluster survived.

**Cause.** It looked for the cluster's new identifier, and those disks held the former one.

**Fix.** Each generation records the heads that it continued, and the search follows them back.

**Cost.** None.

**Test.** `tests/admin/test_recovered_models.py`.
