# An enrolled device's history blocked its node

**Found by.** An independent test of the clients, with `enrollment_with_history_blocks_node`.

**Symptom.** Enrolling a device with a 2 GB file made `/healthz`, posts and forecasts time out.

**Cause.** The first signature job read the file on the event loop.

**Fix.** A new device starts without its file, and wakes the poll, which reads it in a thread.

**Cost.** The device forecasts from its posted readings alone until that read ends.

**Test.** `test_only_the_poll_reads_the_file_of_an_enrolled_device` in `tests/readings/test_buffer.py`.
