# `status` through a gateway showed no conflict of signed changes

Found by an independent test of the gateway, on a strip of 7 nodes with the conflict at its far end.

**Cause.** Only the nodes at the boundary of the two branches knew of it, and the health had no count for it.

**Fix.** `Health.change_conflict_count`, with an alarm and the rule `MeshflFleetChangeConflict`. It is an appended field, which release 0.5.0 drops.

**Test.** `test_changes_on_both_sides_of_a_cut_are_reported_until_one_side_is_kept` in `tests/operations/test_change_conflicts.py`.

**Cost.** One byte per health in a wave's message.
