# A listing without a former cluster

**Found by** an independent test of the witness fixes: `former_cluster_omitted_after_relay_crash`.

**Symptom.** One witness of an ended cluster was dead, and the relay of the other two crashed. `/v1/fleet/versions` answered 200 without that cluster.

**Cause.** A listing could miss 2 holders, since a version has 3 witnesses. A witness that died earlier is not counted as missed.
It also ignored other nodes' copies if the current clusters were complete.

**Fix.** A listing of all clusters includes the copies, and counts only if it missed no holder.

**Cost.** After any holder leaves the tree, it waits about 6 s on stream links, and answers 503 until the next round on field links.
A listing of one current cluster does not wait.

**Test.** `test_a_listing_has_a_former_cluster_whose_other_witnesses_are_dead` in `tests/rounds/test_version_lookup.py`.
