# The only border node of a region could not be renewed after its expiry

**Found by** an independent test of renewals.

**Symptom.** Through a gateway of the adjacent region, `device renew` reached no node of that region, and so never restored its border link.

**Cause.** Only neighbors in the node's own region held its certificate, and the only route to them led through the expired node.

**Fix.** For an unreachable region, the command leaves the certificate of each border node with its neighbors across the border. A node accepts that of a border peer, and passes it on at the next handshake, as for any peer.

**Tests.** `test_the_only_border_node_is_renewed_from_the_adjacent_region`, on both transports.

**Cost.** The command opens the regions adjacent to an unreachable one. A holder that runs 0.5.0 refuses, as before.
