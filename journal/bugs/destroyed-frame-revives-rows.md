# A destroyed frame of the log revived former rows

**Found by** a review of [the salvage from pages](salvage-from-pages.md). A row that the frame's commit had deleted returned, and a changed one kept its former value.

**Cause.** Without the frame, the salvage reads the former version of its page, whose rows have valid checksums. Nothing else named the commit's rows.

**Scope.** Only `state.sqlite`. Each commit of readings is [checkpointed](commit-without-checkpoint.md), and a new test shows that no frame of that log costs a row.

**Fix.** The commit counter's file also lists the current checksum of each row that was written since the last checkpoint (`storage/logged_rows.py`). The salvage drops a row that
differs, like any other damaged one. The list applies only with the count that it was written with, so an interrupted write or an earlier release cannot make it drop an intact row.

**Cost.** No further write or fsync: the list shares the counter's page. The store checkpoints once 340 different keys have changed, besides every 1,000 frames.
A commit of six rows took 1.46 ms (1.36 to 1.80) instead of 1.20 (0.96 to 1.67): medians of 2,000 commits, three alternating runs on a 32-core virtual machine.

**Rejected.** A parity frame, which would restore the row: each commit would have to read its frames back, and two destroyed sectors defeat it. Checkpointing each commit of the state: a third fsync on a round's critical path.

**Tests.** `test_a_destroyed_frame_revives_no_row`, `test_destroyed_sectors_of_a_log_leave_only_current_rows` and `test_a_destroyed_frame_of_the_readings_costs_no_row`.
