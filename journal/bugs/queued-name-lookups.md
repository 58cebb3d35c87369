# The names of a dead region delayed another region's links

**Found by.** An independent test of the core, with `slow_name_lookups_stop_other_region`.

**Symptom.** While the names of 8 dead peers timed out in DNS, a healthy region took tens of rounds to reopen its own links.

**Cause.** libuv runs 2 lookups at a time, in FIFO order, and the dialers of dead peers kept that queue full.

**Fix.** Each name is resolved in its own thread, and concurrent dials share that lookup.

**Cost.** One thread for each peer whose name is being resolved.

**Test.** `tests/node/test_name_lookups.py`.
