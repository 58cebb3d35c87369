# `export --data-dir` wrote an old model as the newest

**Found by** an independent test of export on real nodes.

**Symptom.** On the disk of a former holder, `export --output` exited 0 with a model from 20 rounds earlier.

**Cause.** Each gap on a disk was only a warning, also that up to the head of the disk's own epoch.

**Fix.** A gap in a cluster of which the disk has any version ends an export with exit code 2; a listing still only warns. The head of the disk's epoch counts as a version if
a device's state holds its model. On running nodes too, the newest model is now the committed head, even if it is not yet known to be saved. Each undecided candidate is named.

**Tests.** `test_a_former_holder_exports_no_older_model_as_the_newest` and `test_export_writes_an_unannounced_head_as_the_newest`.
`test_export_reports_the_last_round_that_a_recovery_lacks` had accepted the warning, and now requires the error.
