# Two connected copies asked for early rounds in turn

**Found by** `test_connected_copies_are_reported_and_start_no_further_rounds`, which saw 4 further epochs on a busy machine.

**Cause** (from the code). A started device asked for a round unless it was confirmed at the time of a poll.
A copy of its node could displace it between its confirmation and that poll.

**Fix.** The request ends once the boot has been a member.

**Test.** `test_only_a_boot_that_was_never_a_member_asks_for_a_round` in `tests/host/test_displaced_requests.py`.
