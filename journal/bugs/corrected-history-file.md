# Corrections in a file that also grew were ignored

**Found by.** An independent test of forecasts, with `replaced_history_file_is_not_read`.

**Symptom.** A new export corrected 36 hours and added a step. Forecasts kept the old values, also after a
restart. The manual admitted the same for edits in place.

**Cause.** The checkpoint's fingerprint sampled 64 blocks of 4 kB.

**Fix.** The fingerprint is the SHA-256 of all bytes before the checkpoint. It is computed before they are
parsed, so an edit during the pass invalidates the checkpoint.

**Rejected.** Comparing the inode, which misses edits in place and reused inodes.

**Cost.** Each change of a file costs one sequential read and hash of it. Parsing stays incremental.

**Test.** `test_one_corrected_row_counts_although_the_file_also_grew` in
`tests/readings/test_history_cache.py`.
