# A blank witness was ready too early, or too late

**Found by** an independent test of disk replacement, `restored_node_stays_unready_until_next_round`, and by a
review of the documented limits.

**Symptoms.** A node that held all its versions answered 503 for up to 15 minutes. A blank witness whose peers were
absent answered 200 after 16 epochs, or at once if no auditor knew of its versions.

**Causes.** A pass could not tell whether it had reached all holders, so only a further comparison ended a blank
device's restoration. It asked for that round once, and the root ignores a request that crosses a running round.
And nobody could tell "I witnessed nothing" from "all who know are absent".

**Fix.** Rounds are consecutive, so the head says which must exist. Each node reports the rounds that it holds, in the
collect wave and in each reply of a pass. A pass that saw all rounds and missed no holder ends the restoration at once.
While a round is missing, blank devices stay unready. If all voters answer and it is still missing, it is lost, and
the holders record that, so that it blocks nobody later. A device that still needs a comparison repeats its request
with a backoff. The return of a holder, or a revocation, asks for one too.

A first attempt let a comparison that saw all rounds end a blank device's restoration. But a round may be only in a custodian's
copy, which no digest covers, and the device's newer versions masked it in the totals. A blank witness now always needs a pass, and each
custodian with copies reports totals.

Sets of version numbers were rejected on paper: each skipped epoch adds a run, so they would grow with the history.

**Cost.** About 10 bytes per cluster in the collect answers on the holders' paths (computed). While all holders of some version
are absent, every blank or new device is unready, also one that witnessed nothing. The index is rebuilt once.

A cluster that has ended has no head; see [its final round](ended-cluster-readiness.md).

**Tests.** `test_readiness_does_not_wait_for_the_round_interval` and
`test_a_blank_device_is_unready_while_no_connected_node_knows_its_versions` in `tests/rounds/test_replica_replacement.py`.

**End.** [Recorded holders](../recorded-holders.md) replaced this mechanism, and lists the tests that replaced its own.
