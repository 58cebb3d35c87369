# A killed reader dropped a file's change

**Found by.** An independent test of forecasts, with `killed_reader_drops_file_change`.

**Symptom.** After one SIGKILL of the reader process, appended rows were never read.

**Cause.** The buffer recorded a file's version before the read.

**Fix.** The version is taken before the read and recorded after it. A file whose read failed in a system
call, such as EIO, is read again at the next poll too.

**Cost.** An unreadable file is opened at every poll.

**Test.** `test_a_file_is_read_again_after_its_reader_failed` and the test after it in
`tests/readings/test_read_errors.py`.
