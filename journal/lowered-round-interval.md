# A device that missed a lower round interval returned late

**Found by.** An independent test of the mesh, in 1 of 7 runs of `healed_leaf_keeps_former_round_interval`. A leaf was
cut off while the interval fell from 120 s to 5 s, and stayed behind for 6 rounds after the cut. The simulator shows it
in 4 of 6 cases.

**Cause.** Only the cut-off end tried the link often enough, at a rate that followed the last interval it knew.

**Fix.** Once the interval has fallen by over half in a device's boot, that device tries each link that is down once per
round interval. The early round of the change takes the links to absent devices down, so unused links are included.

**Cost.** Up to 1.2 kB per dead link and round, until the device restarts. A fleet whose interval never falls pays nothing.

**Not covered.** If the neighbor on the healed link also restarts during the cut, the leaf returns within half of the
former interval. Trying every dead link in every round would cover that, but 8% of the links are dead for good.

**Test.** `test_a_device_that_missed_a_lower_round_interval_catches_up_within_3_rounds` in `tests/mesh/test_contact.py`.
