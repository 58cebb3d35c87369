# A repair that lost the save ledger listed unacknowledged versions

**Found by** a unit test of [an earlier fix](recovery-lists-unacknowledged-version.md), with a corruption of the ledger and of all device states.

**Cause.** A missing ledger meant that all versions are saved. Only a running node rebuilt it, and only from a surviving head. That also missed the versions after this head, and a ledger
that a destroyed frame of the log had left at its former value.

**Fix.** The salvage itself writes the ledger, for a repair and for `export --data-dir` alike. A round counts as saved only if a surviving head shows that. The node's first epoch then clears the others,
and the node acknowledges those that remain.

**Cost.** Without any head, a repaired disk lists its versions without `witnesses` until its node has an epoch. All of them can still be exported.

**Test.** The last three tests of tests/archive/test_save_ledger.py.
