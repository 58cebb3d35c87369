# A damaged cell count hid rows of the state from a running node

**Found by** a review of [the same fix for readings](hidden-chunks.md). There is no script.

**Symptom.** After one flipped bit in an index page of `state.sqlite`, listings lacked versions and reads found no value,
without an error, until the next scrub or start.

**Cause.** Only chunks of readings were counted. That relied on chunks never being deleted, and the state deletes rows.

**Fix.** Both stores divide their keys into ranges of about 64 to 128, and keep each range's count in memory. A scan, or a
read that finds nothing, counts its ranges again and compares the result with them. A write does so before it changes a
range, lowers the counts by its deletions until it has committed, and then records the exact ones. This replaces the counts
per device, whose cost grew with a device's history.

**Tried.** Counting the selected index entries instead of distinct keys. A raised cell count revives stale cell pointers,
and a scan then returned rows twice.

**Rejected.** Counts on the disk, which change the format: each start verifies the whole store anyway.

**Cost.** With 200,000 rows in memory, a read of an absent key takes 46 to 71 µs of CPU time instead of 23, a commit of 5
scattered rows 260 to 400 µs instead of 56 to 72, and a start 0.07 s more (medians of 300, three alternating runs).

**Test.** `tests/node/test_key_counts.py` and `tests/node/test_chunk_counts.py`.
