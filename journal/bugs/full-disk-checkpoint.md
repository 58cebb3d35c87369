# A checkpoint on a full disk left the database file inconsistent

**Found by** an independent test of storage (`full_disk_checkpoint_destroys_older_readings`). After a post on a full
disk, a clean stop and the deletion of the log, a device had lost its whole history.

**Cause.** A checkpoint writes pages in ascending order. It overwrote the existing pages, and then failed to append
those to which a split had moved older rows. The checkpoint that SQLite runs on closing did the same.

**Fix.** The file of readings is extended to its committed size before any checkpoint. If that fails, the checkpoint is
skipped, also on closing, which keeps the log and warns. Reserved pages are filled with 0xFF, so that the check of a
damaged log does not take them for checkpointed ones.

**Rejected.** `posix_fallocate`: its zeros equal a free page. Refusing the commit: the log may still have space.

**Cost.** A new page is written to the page cache once more, without a further fsync. On a copy-on-write file system,
an overwrite can still fail; the log then remains necessary until the next checkpoint.

**Test.** `test_a_full_disk_leaves_the_database_file_consistent` and
`test_a_reserved_page_is_not_taken_for_a_checkpointed_one` in `tests/node/test_checkpoints.py`.
