# Many restarts at once blocked a node for 3 s

**Found by** the [trace of 4,000,000 devices on 40 machines](../large-node-restarts.md). In the third round, 38 nodes ran single slices of 0.7 to 3.5 s, and their peers closed 23 connections as silent.

**Cause.** Each restart of a device scanned the whole inbox for messages to its former boot, and then added its own link events to that inbox. Churn restarted many devices in one slice, which made this quadratic.

**Fix.** On stream links, no message is queued for a stopped device. So one scan now serves all devices that have stopped since the last. A temporary check of that invariant never failed in 601 tests, including the campaign's.
A host with field links still scans for each restart, since its messages can arrive later. It has few devices outside the simulator.

**Result.** The repeated run closed no connection, against 58 on the same machines.

**Cost.** None.

**Test.** `test_many_restarts_scan_the_inbox_once`, in `tests/host/test_router.py`.
