# Large nodes built rival trees during their own start

**Found by** the [trace of 4,000,000 devices on 40 machines](../large-node-restarts.md). At least three nodes got the survey's request after 20 s instead of 6, and the first census after a blackout took 24 s.

**Cause.** A device without a live uplink becomes a root after 5 s, or after 0.5 s if it has an epoch. A node needs 4 to 6.5 s to start 100,000 devices, and connects only then.
So the timeout had expired before any link could be up. Each such root took up to 400,000 devices through a tree and several censuses, and all of them then had to change trees.

**Fix.** During a node's start, the timeout is at least 100 µs for each of its devices. That changes nothing below 5,000 devices.

**Result.** The repeated run had no such tree, and that census took 11 s instead of 44 on the same machines.

**Cost.** A restarted node of 100,000 devices whose uplinks are all dead, and whose other neighbors have no tree, elects a root after 10 s instead of about 5.

**Test.** `tests/mesh/test_slow_start.py`.
