# A device that missed a lower round interval returned late

**Found by.** An independent test of the mesh, in 1 of 7 runs of `healed_leaf_keeps_former_round_interval`. A leaf was
cut off while the interval fell from 120 s to 5 s, and stayed behind for 6 rounds after the cut. The simulator shows it
in 4 of 6 cases.

**Cause.** Only the cut-off end tried the link often enough, at a rate that followed the last interval it knew.

**Fix.** If the interval is under half of the provisioned one or of one in a signed change, a device tries each unused link
once, and each link that has been down once per round interval.

**Failed attempt.** The first fix compared the intervals of one boot, and covered only links that were down. A further test
broke it with a restart of the relay (`shorter_interval_misses_cut_off_device`), and with a staged leaf that started before
its relay (`staged_device_searches_at_provisioned_interval`).

**Cost.** In such a fleet, one handshake per link, and up to 1.2 kB per dead link and round (computed). Others pay nothing.

**Test.** `test_a_device_that_missed_a_lower_round_interval_catches_up_within_3_rounds` and
`test_a_new_relay_finds_a_leaf_that_searches_at_the_provisioned_interval` in `tests/mesh/test_contact.py`.
