# Error codes were used before they became gaps

**Found by.** An independent test of forecasts, with `error_code_averaged_into_step`,
`error_codes_enter_signature`, `posted_implausible_load_refuses_batch`.

**Symptom.** One code among 15 readings gave a forecast of 63 million kW. Codes chose a device's cluster and
counted as history. A load of 1e39 got its whole batch refused.

**Cause.** The limit of 100 GW applied to step means, and only in models.

**Fix.** It applies to each reading where it enters: in a file, in a post, and in the log of an earlier
release.

**Cost.** A posted code is stored as a gap, so its value is not kept.

**Test.** `test_an_error_code_is_a_gap_before_averaging` and the test after it in
`tests/readings/test_buffer.py`.
