# A failover can leave the root off center

**Found by.** `test_the_tree_returns_to_its_plan_and_a_resumed_root_steps_down` in `tests/mesh/test_failover.py`,
with a freeze at 1.5 s. The tree ends 7 machine hops high, against a limit of 6. Only the speed of rounds is
affected.

**Cause.** The new root is 7 reversed links from the planned one, and centering starts at 8 hops.

**Not fixed.** Thresholds of 4 and 2 gave 5 hops, but failed the test's earlier assertions on the fault's versions
and proposers. Without any threshold, the root changes again after the fault ends, which fails both `freeze` cases. A
further change of proposer costs more than one hop does. The case was a strict expected failure.

**Later.** Since [the standby takes over at once](../failover.md#the-standby-lost-its-role-in-the-search), its tree is 8 hops from the center in this case, so
the root moves and the tree ends 5 hops high. The test had required both a centered tree and no further change of the root, which exclude each other here.
It now allows that one change, but none to the resumed root. A root within 7 hops of the center still stays.
