# A full disk and a crash made an intact store count as corrupt

**Found by** an independent test of storage (`full_disk_then_crash_prevents_start`). After a refused post, a smaller
accepted one and a kill, the node could not start, since its needless repair had no space.

**Cause.** The log reader assumed that every salt in a log derives from the header's. SQLite draws a new random
salt whenever it writes the first frame of a log that it has not restarted, so a failed commit leaves frames with an
unrelated one. Failed commits of falling size also leave frames with the current salt after the log's end.

**Fix.** The rule about salts is gone; [commit numbers decide](interrupted-commit.md).

**Test.** `test_a_crash_at_each_level_of_free_space_keeps_exactly_the_acknowledged_rows` in
`tests/node/test_store_crashes.py`.
