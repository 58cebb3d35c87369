# Hourly data in a half-hour zone was 30 minutes early

Found by an independent review of the manual, which listed it as a limit.

**Cause.** Steps are aligned to UTC, and the import chose the data's own interval as the step.

**Fix.** The import chooses the longest step at which the hours start. Nodes repeat each reading over
its steps. The inference for a directory without `fleet.json` is unchanged: `report` repeats it for
existing fleets, whose models have the former step.

**Cost.** A horizon of the same number of steps covers half the time, or a quarter.

**Test.** `test_hourly_loads_keep_their_local_hours` in `tests/readings/test_import_evidence.py`.
