# Late timestamps inflated the load

Found by an independent test of the import (`import_timestamp_jitter_inflates_load`). Energy per 15
minutes was converted "per 14.7 minutes".

**Cause.** The interval was the lower quartile of the distances, which jitter lowers.

**Fix.** A distance within a minute and 20% of a usual interval counts as that interval, unless a long
run repeats it exactly.

**Test.** `test_late_timestamps_do_not_scale_energy` in `tests/readings/test_import_evidence.py`.
