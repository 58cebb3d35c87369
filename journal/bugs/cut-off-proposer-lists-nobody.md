# A proposer that was cut off between rounds listed no absent voters

**Found by** an independent test of the gateway on `dtls`.

**Cause.** `device list --absent` answered from the last wave, and idle field links show no cut.

**Fix.** If that wave is a minute old, the root probes its children. If a link is down, the list waits for a new census. A recount for every list had cost 3 MB among 2,000 devices, against 20 kB.

**Cost.** At most one probe per child of the root and minute. A cut farther from the root still shows only in the next round; the list states its age.

**Test.** `test_a_root_that_was_cut_off_between_rounds_lists_the_other_side` and `test_the_list_of_an_idle_root_with_all_links_starts_no_wave`.
