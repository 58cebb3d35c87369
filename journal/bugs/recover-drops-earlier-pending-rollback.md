# `recover` dropped the earlier of two pending rollbacks

Found by an independent test of rollbacks (`recover_drops_earlier_pending_rollback`). No surviving disk
had the later one's model, and the cluster stayed on the withdrawn model.

**Cause.** `recover` tried only the newest pending rollback.

**Fix.** It tries each, from the newest, as a proposer does.

**Test.** `test_recover_selects_the_newest_pending_rollback_with_a_model` in
`tests/admin/test_stacked_rollbacks.py`.
