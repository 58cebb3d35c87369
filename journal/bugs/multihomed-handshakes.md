# Multihomed neighbors dialed each other without end

**Found by.** An independent test of the field transport, with the script
`endless_handshakes_between_multihomed_nodes`. Idle devices sent 180 kB in 15 minutes.

**Cause.** A session from an unexpected host causes a dial, which looks for a copy of the node. That dial came from
an unexpected host too.

**Fix.** A node does not dial back while it holds a session that it dialed in the last 40 s, the longest time that
the peer's own check takes. The two sessions are still compared. An older dialed session does not count, since its
peer may have restarted or moved.

**Cost.** None.

**Test.** `test_nodes_with_other_source_addresses_dial_each_other_once` in `tests/node/test_field_transport.py`.
