# A failed rollback hid a discarded one with the same target

**Found by** reading `publish --keep`.

**Cause.** The command takes a committed rollback for a kept one if the kept chain has as many with that target. A failed one is in the chain too.

**Fix.** The epoch states the result of a cluster's newest rollback. If the epoch has applied a discarded rollback to that version, and it has not failed, the newest range is the discarded one's.

**Left.** For an earlier rollback of the discarded branch, the two histories (kept failed and discarded committed, or the reverse) give equal epochs and chains.
Only a sequence number in `Withdrawal` could separate them, which changes the epoch record. `test_a_failed_rollback_hides_no_earlier_discarded_one` is an expected failure.

**Test.** `test_the_newest_rollback_tells_which_of_two_with_one_target_has_committed`.
