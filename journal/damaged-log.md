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

**Left.** A log that is truncated, or whose last frame header is overwritten, cannot be told from a shorter one.
