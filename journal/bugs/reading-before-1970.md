# One reading before 1970 refused its batch

**Found by.** An independent test of forecasts, with `reset_clock_reading_refuses_batch`.

**Symptom.** A sensor whose clock restarted at local midnight of 1970 got every device's readings refused.

**Cause.** The log's keys are unsigned, so `build_entries` refused negative times.

**Fix.** Such a reading is stored with the timestamp 0, which no window uses, and is listed in
`set_aside_indexes`.

**Cost.** Only a device's last reading before 1970 is kept.

**Test.** `test_a_reading_before_1970_is_set_aside` in `tests/readings/test_buffer.py`.
