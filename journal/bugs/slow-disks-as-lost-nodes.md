# Slow disks were reported as lost nodes

**Found by.** An independent test, with the script `slow_disks_reported_as_lost_nodes`. With writes of 10 s on 2 of
3 nodes, all devices reported `no quorum` and advised `meshfl recover`.

**Cause.** A wave's timeout of about 2 s abandoned votes that waited for a write. The write timeout was 75 s, so no
disk counted as slow.

**Fix.** A flush leaves a pending write to the write timeout. So a disk is either awaited or reported. Twice that
timeout bounds the wait, in case writes never end.

**Cost.** At first, every round waited for any such disk. [That was a bug](one-slow-disk.md).

**Test.** `test_a_flush_waits_for_disks_that_are_within_the_write_timeout` in
`tests/simulator/test_disk_faults.py`.
