# One read error hid the ratings, or the weather file, for good

**Found by** an independent test with injected I/O errors.

**Cause.** Both readers recorded the file's version before the read, and took a failed system call for invalid content.

**Fix.** Only content that was read counts. The earlier ratings stay meanwhile. The weather file is also read again after a change of its permissions. The followers of
history files and of nodes.json already did so.

**Test.** `tests/weather/test_read_errors.py`.
