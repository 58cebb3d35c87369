# An unreadable `write.token` raised `PermissionError`

**Found by** an independent test of the Python API, as a user who had a copy of the write token but could not read the node's file.

**Cause.** `NodeClient` fell back to the given token only if the file was absent.

**Fix.** It does so for any file that it cannot read. The node then decides.

**Test.** `test_a_post_uses_the_given_token_if_the_write_token_file_is_unreadable`.
