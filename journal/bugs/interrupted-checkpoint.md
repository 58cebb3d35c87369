# An interrupted checkpoint and a truncated log lost earlier readings

**Found by** a review of [the checkpoint after each commit](commit-without-checkpoint.md). There is no script.

**Symptom.** A crash or a disk error interrupted a write to `readings.sqlite`, and `readings.sqlite-wal` was then truncated
or deleted. The repair lost readings that had been acknowledged long before.

**Cause.** A checkpoint overwrites pages in place. A row that a page split moves is briefly only in the log.

**Fix.** Each checkpoint's pages are first synced to `readings.sqlite-doublewrite`, and a start completes the checkpoint
from there. The file has the checksums of the sectors that its pages replace, and applies only if each of those is old or
new. The log's checksums became one matrix product, since each commit now verifies its frames.

**Found on the way.** After a crash just before a checkpoint, a log that was cut inside the previous commit replaced some
pages of the complete database, and the repair lost a row. Such a log is now ignored.

**Rejected.**

- A copy at the end of the database file: SQLite truncates that before the checkpoint is synced.
- Matching the file by the commit count: the page with that row can be the missing one.
- Accepting any content for appended pages: an outdated file would undo later commits that changed only those.
- No fsync of the copy: a power loss is the likeliest cause of both faults at once.

**Cost.** Three fsyncs per commit of readings instead of two, and a third write of each page. A commit took 7.8 to 11.5 ms
instead of 5.2 to 7.9, and 2.2 ms of CPU time instead of 1.2 (300 commits, three alternating runs, an overloaded virtual
machine). The file keeps up to 128 kB. A disk that refuses it refuses no post, so that checkpoint depends on the log.

**Test.** `test_an_interrupted_checkpoint_survives_a_truncated_log`, and `tests/node/test_doublewrite.py`.
