# A refused post was used after a restart

Found by an independent test of the later storage fixes (`read_error_refuses_stored_post`). One read had
failed in its checkpoint, or in the rebuild of its window.

**Cause.** SQLite reports EIO as corruption, after which no commit was reverted.

**Fix.** Any failure of the checkpoint reverts the commit. After the checkpoint, the post succeeds.

**Test.** `test_a_commit_is_reverted_after_a_failed_read_of_its_checkpoint` in
`tests/node/test_read_errors.py`.
