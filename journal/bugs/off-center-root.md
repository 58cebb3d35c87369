# A failover can leave the root off center

**Found by.** `test_the_tree_returns_to_its_plan_and_a_resumed_root_steps_down` in `tests/mesh/test_failover.py`,
with a freeze at 1.5 s. The tree ends 7 machine hops high, against a limit of 6. Only the speed of rounds is
affected.

**Cause.** The new root is 7 reversed links from the planned one, and centering starts at 8 hops.

**Not fixed.** Thresholds of 4 and 2 gave 5 hops, but failed the test's earlier assertions on the fault's versions
and proposers. Without any threshold, the root changes again after the fault ends, which fails both `freeze` cases. A
further change of proposer costs more than one hop does. The case is a strict expected failure.
