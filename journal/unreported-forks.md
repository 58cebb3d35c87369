# Forks beyond the lineage, and undecided forks

**Found by** a review of the manual (N3).

**Symptom.** After 32 fleet-wide restarts, or 32 proposers for a fork by copies, the older side adopted the newer chain
without a report. Two chains without a joint majority stay paused.

**Cause.** Both lists of the lineage were cut to 32 segments.

**Fix.** The list of restarts keeps 4,096, which covers old disks for the life of a fleet. `recover` now [ends an
undecided fork](recovery-after-fork.md), and the devices' reason says so.

**Still open.** A fork by copies after 32 proposers. An exact ancestor test needs every segment, and a large fleet
changes its proposer daily, so any longer list only moves the limit while every round pays for it. Preventing such
forks, by naming one boot per node, is the sound fix. Undecided chains stay paused by design: any rule that let one
continue without the joint majority would let a minority on old disks supersede saved versions.

**Cost.** 11 to 15 bytes of each whole record per fleet-wide restart (computed).

**Test.** `tests/consensus/test_forks.py`, where `test_a_fork_by_copies_is_found_after_many_proposers` is expected to
fail.
