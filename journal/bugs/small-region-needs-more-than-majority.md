# A small region needed more than its majority

**Found by** an independent test on real `dtls` nodes.

**Symptom.** In a fleet of 265 nodes, a region of 5 paused with "3 voters present, 4 required".

**Cause.** A record names the boots of the first 256 nodes, and a margin covers the copies of the others. The limit applied to the node's number in the whole fleet, although each region has its own log.

**Fix.** A node also needs a name if its lowest device index, which is per region, is below the limit times its device count. No configuration changes. Two boots of a node may now disagree, as in an upgrade.
Once a record names one, the other must claim the name too. Until then, the boot that needs a name is not confirmed, and its vouched votes count as those of an unnamed node.

**Tests.** `test_a_small_region_with_high_node_numbers_needs_only_its_majority`, `test_the_first_nodes_of_each_region_need_a_name`.

**Cost.** Each region's roster has up to 256 names on radio, about 4.4 kB, as the first region's always had (computed).
