# `recover` as root kept the node from starting

**Found by** an independent test of storage (`recover_as_root_prevents_start`). After `sudo meshfl recover` on a restored
backup, a node with its own user exited 3 at every start.

**Cause.** The commit counter was created with mode 0600, and belonged to root. So did a new or repaired store.

**Fix.** As root, the counter, a repaired store and its quarantine directory get the owner of the original store, and a
new store that of its directory.

**Rejected.** Ignoring an unreadable counter: lost votes would then go unnoticed. The node still exits 3 and names it.

**Cost.** None.

**Test.** `tests/node/test_store_owner.py`, which needs root.
