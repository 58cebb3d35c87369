# Forks beyond the lineage, and undecided forks

**Found by** a review of the manual (N3).

**Symptom.** After 32 fleet-wide restarts, or 32 proposers for a fork by copies, the older side adopted the newer chain
without a report, or a halted node hid the wrong versions. Two chains without a joint majority stay paused.

**Cause.** Both lists of the lineage were cut to 32 segments.

**Fix.** Both lists keep 4,096: 11 years at one new proposer per day. Since [records name boots](../two-running-copies.md),
a quorum that needs a second copy of a named node is no confirmed majority. Its new record has a gap, so the list of
restarts finds that fork after any number of proposers. `recover` [ends an undecided fork](recovery-after-fork.md), and
the devices' reason says so.

**Limits.** An exact ancestor test from two records needs every segment, so a record of bounded size has a horizon. A
fork without a gap is missed after 4,096 proposers; it takes [copies of over 1% of the roster](../copies-of-unnamed-nodes.md). Undecided chains stay paused by design: any rule that let one
continue without the joint majority would let a minority on old disks supersede saved versions.

**Rejected.** Truncating the list whenever three quarters of the roster vote: the few devices that committed the other
chain may be among the absent ones.

**Cost.** 11 to 15 bytes of each whole record per proposer and per fleet-wide restart (computed). A full list of
proposers takes 45 kB, and adds under 600 bytes to each round's delta (measured by the test below).

**Test.** `test_a_fork_by_copies_is_found_after_many_proposers` and
`test_the_longest_lineage_adds_under_600_bytes_to_a_delta` in `tests/consensus/test_forks.py`.
