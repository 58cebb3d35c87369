# The largest post exceeds a one-device node's memory budget (open)

**Found by** an independent test of the HTTP API: 160,000 readings took the node to 132 MiB, against 100 MB.

**Cause.** The body (8 MB), an object per reading, and several copies of the entries (2.6 MB each) were in memory together.

**Changes** (measured on a real node that had 94 MB before the post).

| Change | Peak |
|---|---|
| The array is decoded in parts of 64 kB as it arrives (`node/http/json_arrays.py`) | 118 to 121 MB |
| Also journal rows of 4,096 entries in one commit, no sorting of one device's entries, and pending readings merged in runs | 113 MB; 114 and 121 MB for two further such posts |

**What stands in the way.** The budget leaves 6 MB. A post is atomic, so its entries (2.6 MB), their journal rows (2.6 MB), the pending readings (1.9 MB)
and the window's queue (1.9 MB) exist around one commit; `tracemalloc` shows 9 to 11 MB. Meeting the budget needs a journal that is written in several
commits and then marked complete, with pending readings that stay on the disk. That changes the stored format, and was not built.

**Tests.** `tests/node/test_json_arrays.py`, `test_a_post_of_several_journal_rows_survives_a_restart`, and the expected failure
`test_the_largest_post_stays_within_the_memory_budget`.

**A second attempt** removed work from a copy of the node, to find what smaller buffers could gain at most (real node, 95 MB before the post, two runs each).

| Removed, cumulative | Peak |
|---|---|
| Nothing (one run) | 113 MB |
| The copies in the journal rows, and the doublewrite file, which holds 8 MB of copies of the commit's frames | 109 MB |
| The window's update and the compaction | 104 to 105 MB |

So no change that keeps the entries and the pending readings in memory meets the budget, and none was merged.
