# A border node's new address cut the adjacent region off

**Found by** an independent test of the operator's tools. After `device replace --address` of the only border node, no command reached the adjacent
region through the gateway, which also kept accepting the revoked key.

**Cause.** On stream links a node sent border frames only on its own connection. It dialed the former address, and the change with the new one
had to cross that link.

**Fix.** Without a connection of its own, a node answers on the one that the foreign node has opened. Release 0.5.0 accepts such frames.

**Test.** `test_a_foreign_node_at_an_unknown_address_gets_replies`.
