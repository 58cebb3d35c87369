# `recover` took a disk of a later protocol level for a damaged one

**Found by** an independent test of mixed releases, by reading.

**Cause.** It ignored each `StorageError` while it read a disk's epoch, and the error for a later level is one. So an older release would continue from an older disk.

**Fix.** It ignores only corruption.

**Test.** `test_a_recovery_refuses_a_disk_of_a_later_level`.
