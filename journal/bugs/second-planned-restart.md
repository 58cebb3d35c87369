# A second planned restart stalled a bare majority

**Found by** an independent test of the consensus rules: `second_planned_restart_stalls_bare_majority`.

**Symptom.** With 3 of 5 nodes running, one was restarted, and stopped again between its vouched vote and its commit.
The third boot got its voucher, but the fleet had no quorum.

**Cause.** An unconfirmed boot repeated the first seal, which lacks the record that its own vote had decided.

**Fix.** It adds that record if the record [names](../two-running-copies.md) this boot and follows a listed one. No other
boot can be confirmed by it, which is what the seal must prove.
A further test found the same stall if only some of a node's devices had committed
(`partly_committed_node_loses_seal`). The new seal now lists the others too, without a bound on their versions.

An unnamed node adds the record if it has a marker for it. This boot then ran at the record's creation, so any other
boot that the record confirms is a second running copy, for which the [quorum's margin](../copies-of-unnamed-nodes.md) allows. It lists its unconfirmed
devices unless one of its heads is both unsealed and older than every confirmed device's.

**Cost.** About 43 bytes of seal.

**Test.** `test_a_second_clean_restart_after_a_vouched_vote_keeps_the_quorum` and
`test_a_partly_confirmed_node_seals_its_other_vouched_devices_too` in
`tests/simulator/test_planned_restart.py`, each with named and unnamed nodes. The search's scopes `resealed_original` and
`unnamed_seals` have no violation in 919,602 and 749,984 states.
