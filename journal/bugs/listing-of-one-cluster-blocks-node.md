# After a year, the versions of one cluster blocked their node

**Found by** a trace of the event loop on a real node with 280,000 stored versions. `/v1/versions` with `cluster_id` or `newest_only` blocked it
for 1.0 s per page, and a peer closed its link.

**Cause.** A page had at most 100 matching rows, but SQLite skipped and counted any number of other clusters' rows on the way to them.

**Fix.** A page also ends 2,000 version numbers after its first row.

**Cost.** One more scan of a single row per page.

**Test.** `test_the_pages_of_one_cluster_skip_a_bounded_number_of_other_rows`.
