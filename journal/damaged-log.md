# A damaged write-ahead log

**Problem.** After a kill, one flipped bit in `readings.sqlite-wal` lost 7 of 8 acknowledged readings without
a message. SQLite takes the first wrong checksum for the end of the log, and the older state is consistent,
so neither the integrity check nor the rows' checksums noticed.

| Option | Verdict |
|---|---|
| Checkpoint after every commit, or count commits in a second file | Rejected on paper: at least twice the fsyncs of a post. A counter also only detects the loss |
| Correct the bit from the checksum | Rejected on paper: the checksum is linear, and cannot locate a word's high bits |
| Verify each frame against its predecessor's stored checksum before opening, then salvage | Chosen: 0 of 8 lost |

Salvage applies the frames to copies of the database: with the damaged frame, without it, and with each
one-bit repair of its header that fits the checksum. The union of the intact rows loses at most the row that
holds the flipped bit.

Damage to only the last commit looks like a write that a power loss interrupted. Readings are salvaged all
the same, which loses nothing. The state is not, since salvage discards votes and a blackout could do that to
many nodes at once. That commit is dropped with a warning, as on an old disk.

**Found on the way.** A zeroed header matches its own checksum, so the magic number is checked too. Setting
a store aside moved its log before the replacement was in place, so a crash between the two lost the log's
commits. A backup that a writer overtakes inside a reused log looks damaged, and is repeated.

**A log that is truncated between frames, emptied or deleted** leaves a valid, older store, so acknowledged
readings still vanished silently. The counter above had been rejected for its fsync, but it needs none: written
after the commit, it is a lower bound, and a power loss can only make it lower. Each commit of readings now
stores its number in a row and then in a 12-byte file. That costs one more page in the log and one `pwrite`.
Recording the log's size instead was rejected on paper: a reused log keeps its size, and SQLite shrinks it too.

**Later.** Salvaging an interrupted commit did lose readings, so the counter now
[decides what is damaged](bugs/interrupted-commit.md). See also [truncated logs](bugs/truncated-log.md).

## A truncated store

Both stores were deleted or cut to 11 sizes, after a clean stop and after a kill, and then opened, exported and backed up.

| Case | Before | Now |
|---|---|---|
| `state.sqlite` of 0 or 1 bytes, or deleted | SQLite takes it for a new database: 40 of 40 versions vanished without a log line, and `backup` succeeded | Logged, since `readings.sqlite` names an owner and it does not. `export` warns and `backup` refuses |
| The same for either store, with a log | SQLite deleted the log and its intact rows | The store counts as corrupt, so the log is kept and salvaged |
| A store too large to verify, cut inside its last page | SQLite pads the page with zeros, and the node exited at the first read of it | A size that is no multiple of a page triggers the verification |
| A large `readings.sqlite` whose first reads fail | The error preceded the handler that requests a verification, so each start failed alike | The handler covers those reads |

An empty file without a log is not set aside: a first start on a full disk leaves one too. If the whole directory is
lost, nothing distinguishes it from a replacement disk.
