# Two rotations with `--only-copy` split the fleet

**Found by** an independent test of `ca rotate` on both sides of a cut.

**Cause.** The flag skipped the reservation, for two purposes: a lost copy holds one, or the fleet is paused. Neither needs that.

**Fix.** With the flag, a copy signs a reservation that replaces earlier ones, and each copy checks before its introduction that it has the newest. Without an epoch, the reservation must reach
a node in contact with a majority, which only one side of a cut has. The retirement needed that contact anyway.

**Cost.** In a paused fleet, the command first waits for `--wait`. Without a majority it needs `--force` from the start.

**Left.** `--only-copy --force` on both sides of a cut; `a_forced_rotation_on_both_sides` is an expected failure. Neither side can learn of the other. A node cannot change sides later either:
both keys have the same endorsement, so whatever moved it would also let the old key fork a rotation. A copy can also replace a reservation while the other's introduction is still on its way to that copy's gateway.

**Test.** `test_only_copy_is_refused_on_the_smaller_side_of_a_cut` and `test_of_two_copies_with_only_copy_the_later_reservation_rotates`.
