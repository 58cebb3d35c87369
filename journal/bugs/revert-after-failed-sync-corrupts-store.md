# The revert after a failed fsync corrupted the store

Found by an independent test of the later storage fixes (`revert_after_failed_sync_corrupts_store`). The
next start had to salvage it.

**Cause.** The revert read uncached pages from the database file, in which the failed fsync had dropped
them.

**Fix.** Those pages are first written again from the log.

**Test.** `test_a_revert_reads_no_page_that_a_failed_sync_has_dropped` in
`tests/node/test_read_errors.py`.
