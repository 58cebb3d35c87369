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

The script later still failed once in about 6 runs, although no cluster missed a round. A subtree stayed behind a stopped relay
until the link went down, and reported `no quorum` for up to 4 s. Traces of simulated and real nodes showed five causes:

| Cause | Fix |
|---|---|
| The only search overlapped a sibling's, or the spread of a successor's tree | A child searches up to 3 times |
| Repairs had given the only other neighbor the same level, so it refused as if it were the requester | It forwards the request, unless it is searching itself |
| A detour reached only the child's own neighbors | It continues into subtrees of up to 64 devices, and a late offer is taken |
| A join was in flight to a device that then stopped | Recently heard neighbors get the `Departure` too |
| A root transferred its role to a child that had just stopped | The parent gets the `Departure` too, and a root removes that child |

The deeper detour alone left the simulation unchanged, at 9 of 355 batches of two nodes with such a report. With all five fixes,
1 of 709 had one at 1% packet loss, and none of 1,180 without loss. The script passed 12 of 12 runs on a loaded machine.

**Not fixed.** A `Departure` is repeated only while its node is still sealing. A child that misses it repairs as after a crash, which
can take an election. Waiting for acknowledgments would delay each stop next to a dead neighbor, and could not exclude the loss either.
In the simulation, 4 devices then reported `no quorum` for 3.4 s, as they did after a crash of that relay. The last case of
`test_a_deep_subtree_of_a_stopping_relay_keeps_its_quorum_or_repairs_as_after_a_crash` is a strict expected failure.

**Cost.** One more request per node and batch. Up to 3 handshakes for each device that a detour reaches.

**Tests.** `test_no_planned_stop_makes_another_device_miss_an_early_round` and the tests with `stopping` in their names in
`tests/mesh/test_contact.py`, the last two in `tests/mesh/test_beacons.py`, and
`test_nothing_restarts_while_a_ready_node_is_absent_from_the_rounds` in `tests/operations/test_rolling_restart.py`.
