# A kill during a commit lost earlier readings

**Found by** an independent test of storage (`sigkill_in_commit_loses_readings`). After a SIGKILL between the
writes of a frame's header and of its page, forecast origins fell by whole acknowledged requests.

**Cause.** A reused log held an older version of that page. The node took the unfinished commit for
[damage](../damaged-log.md), applied the frame, and let its rows, whose checksums were valid, override newer ones.

**Fix.** No property of an invalid frame counts as evidence any more. Both stores number their commits, and a log is
damaged only if SQLite would stop before a commit that is known to have completed: from the counter file, from the
database file, or because a later commit has begun. Salvage stops at the last such commit, and ranks the rows of one
key by their position in the log.

**Tried.** Reading the count through SQLite: closing that connection deletes the log, so the count is read from the
pages. Dropping the one-bit repair of a frame's page number: a flipped bit there then cost a row with overflow pages.

**Cost.** In a store that has no counter yet, damage to only the last commit counts as an interrupted write.

**Test.** `tests/node/test_store_crashes.py` crashes before every write of a commit, and loses power with random
sets of unsynced sectors. No such start may repair anything or need free space.
