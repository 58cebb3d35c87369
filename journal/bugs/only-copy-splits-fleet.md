# Two rotations with `--only-copy` split the fleet

**Found by** an independent test of `ca rotate` on both sides of a cut.

**Cause.** The flag skipped the reservation, for two purposes: a lost copy holds one, or the fleet is paused. Neither needs that.

**Fix.** With the flag, a copy signs a reservation that replaces earlier ones, and each copy checks before its introduction that it has the newest. Without an epoch, the reservation must reach
a node in contact with a majority, which only one side of a cut has. The retirement needed that contact anyway.

`--force` at first still skipped the reservation, so `--only-copy --force` on both sides split the fleet for good. A node cannot change sides later: both keys have the same endorsement,
so whatever moved it would also let the old key fork a rotation. Now no flag skips the reservation or its check.

**Cost.** In a paused fleet, the command first waits for `--wait`. Without contact to a majority of the first region, there is no rotation.

**Left.** A copy can replace a reservation while the other's introduction is on its way to that copy's gateway. That takes `--only-copy` although the other copy is rotating.

**Test.** `test_only_copy_is_refused_on_the_smaller_side_of_a_cut`, `test_of_two_copies_with_only_copy_the_later_reservation_rotates` and `test_a_forced_rotation_on_both_sides_of_a_cut_splits_no_fleet`.
