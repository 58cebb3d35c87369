# A refused post was used after a restart

**Found by** an independent test of storage (`refused_post_is_stored`). A post whose fsync failed got "the readings were
not stored", and was the forecast origin after a kill.

**Cause.** SQLite leaves the frames of such a commit in the log, and recovers them.

**Fix.** Before it responds, the store truncates the log to the previous commit and syncs it. If that fails too, no
program can know what the disk holds, and the response says so.

**Rejected on paper.** Overwriting the frames with another commit: after a restart of the log, that commit first
syncs the header, and so fails before it writes a frame.

**Test.** `tests/node/test_store_crashes.py` fails each fsync of a write in turn, once and for good, and then ends the
process. `tests/node/test_reading_writer.py` checks the responses.
