# Changed readings did not refresh the signature

**Found by.** An independent test of forecasts, with `device_never_moves_with_overlapping_posts`,
`no_signature_after_file_backfill`, `corrected_device_keeps_wrong_cluster`.

**Symptom.** A client that re-sent readings kept its device in the wrong cluster. A backfilled fleet never
started, and a corrected history changed nothing until a restart.

**Cause.** The buffer measured the growth of a count, which a rebuild reset and which ignored earlier steps.

**Fix.** `readings/change_tracker.py` compares the window before and after each change.

**Cost.** Each post compares two windows per device: applying a reading takes 38 to 66 µs instead of 5
(CPU time, three alternating runs of 384 devices).

**Test.** `test_each_day_of_added_or_corrected_steps_is_reported` in `tests/readings/test_buffer.py`.
