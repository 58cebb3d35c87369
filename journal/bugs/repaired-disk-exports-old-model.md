# `export --data-dir` wrote an old model from a repaired store

**Found by** an independent test of [the fix for intact stores](disk-export-writes-old-model.md) on real nodes.

**Symptom.** After a repair of a former holder's store, `export --output` exited 0 with a model from over 20 rounds earlier.

**Cause.** The heads came only from the device states, which a repair drops, and only if all of them were readable. Without an epoch, the disk's last version counted as the head.

**Fix.** The heads come from the newest record that an intact state or `host/salvaged` names. Without any, only the final rounds of `recover --rejoin` bound a chain.
Each other cluster is a gap, so its versions need `--version`, or `--all` with exit code 2.

**Test.** `test_export_writes_no_older_model_from_a_damaged_store`.
