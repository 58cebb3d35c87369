# A rolling restart on field links lost the quorum

**Found by.** An independent test of the operator's tools, with the script `rolling_restart_loses_quorum_on_dtls`.
Only 9 of 24 voters were left, and the script exited 0.

**Cause.** [The children of each restarted relay](child-of-restarted-relay.md) left the rounds, but stayed ready.
The script checked only `/readyz`.

**Fix.** A stopping device sends its children a `Departure`, and a root hands its role on. Otherwise the round that
the first node of a batch requests would miss the subtrees of the others. Before each batch, the script also waits
until every node has a quorum and the newest epoch.

With only that, one run in three still had fragments without a quorum. A root's successor gave up its term after a
first census of its own subtree, so the other subtrees preferred the tree of the stopped root. It now keeps the
term, and starts no round, for up to 15 s while it searches.
And a child whose only other neighbors are its descendants asks them for a detour.

The fleet's `absent_count` is not used. It describes the last round, in which the batch itself may have been down,
and the next one can be 15 minutes away.

**Not fixed.** The script later failed once in 5 runs on a loaded machine, although no cluster missed a round. In 9 of 355
simulated batches of two nodes, devices reported `no quorum` for up to 4 s. Each had a downtime of over 8 s, about the time
in which a link goes down. A detour reaches only the child's own neighbors, so a deeper subtree stays behind the stopped relay
and rejoins by an election. Delaying the report would only hide that pause. The strict expected failure is
`test_a_deep_subtree_of_a_stopping_relay_reports_no_missing_quorum`.

**Cost.** One more request per node and batch.

**Test.** `test_no_planned_stop_makes_another_device_miss_an_early_round` in `tests/mesh/test_contact.py`, and
`test_nothing_restarts_while_a_ready_node_is_absent_from_the_rounds` in `tests/operations/test_rolling_restart.py`.
