# `recover` listed nodes as rejoining whose disks it had not seen

**Found by** an independent test of the operator's tools, with nodes that ran from copies of their directories.

**Symptom.** With 3 of 7 disks, the command said that the other 4 nodes "rejoin on their data directories". They then refused to start on those.

**Cause.** It took the unused data directory that `init` leaves in the state directory for the node's disk.

**Fix.** A node counts as rejoining only if its directory was used, or was named with `--data-dir`. The others are listed as lost, with `recover --rejoin` as the remedy for a disk that turns up.

**Tests.** `test_a_repeated_recovery_makes_no_voters_of_unused_directories`.

**Cost.** With `--json`, a node that has never started moves from `rejoining_nodes` to `lost_nodes`.
