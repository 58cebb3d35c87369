# A read error hid a device's posted readings

**Found by.** An independent test of storage, with `read_error_hides_posted_readings`.

**Symptom.** One read of `readings.sqlite` timed out while a withdrawal was applied. Forecasts then started at
the end of the history file, 10 days earlier, until a restart.

**Cause.** `ReadingBuffer` dropped the window before it read the log, and nothing recorded that the rebuild
had failed. The other devices of the request were skipped too.

**Fix.** A failed read marks the window as outdated, and its next use rebuilds it or fails. The post gets 200,
because it is durable and counts in the next forecast. The script takes another status as its proof of the
injection, so it was rerun with strace's output as that proof.

**Rejected.** Answering the post with 503: a refused request must store nothing.

**Cost.** While reads keep failing, that device's forecast gets 503, and the listing omits it.

**Test.** `test_a_failed_read_of_the_log_hides_no_posted_reading` in `tests/readings/test_read_errors.py`.
