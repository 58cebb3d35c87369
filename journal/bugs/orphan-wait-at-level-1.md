# A transfer for waiting orphans was sent at level 1

**Found by** the comparison of the golden messages with release 0.5.0. It was never released.

**Cause.** `RootTransfer.wait_milliseconds` was added to level 1. Release 0.5.0 drops the field, so each of its devices next to the root's node would have become a standby.

**Fix.** The root sends that transfer only from level 2. Two other changes stay at level 1, since 0.5.0 ignores them: a child's return of the standby's transfer, and `Beacon.reversal_count` in a beacon of another tree.

**Cost.** Until level 2 is active, the other orphans of the root's node do not wait for the standby, as in 0.5.0.

**Test.** `test_at_level_1_only_the_standby_gets_a_transfer` in `tests/mesh/test_failover.py`.
