# A subtree reported `no quorum` while it was being repaired

**Found by** a test in which the last packets of a planned stop are lost.

**Symptom.** The devices behind the relay reported `no quorum` for some seconds, with the advice to start more nodes or to run `meshfl recover`.

**Cause.** Their orphan became a root. Its second census announces the shortfall of the first, and also starts the first search. So the verdict always preceded the search that would refute it.

**Fix.** For one repair time (22 s) after a field device has left a tree with a quorum, it reports `electing a proposer`. It is `paused` as before, and the repair is no faster: a silent stop cannot be told from a crash.
A rolling restart waited only for nodes with `no quorum`, so it now also waits for those that elect.

**Cost.** A real minority that has lost its root names its count up to 22 s later.

**Tests.** `test_a_deep_subtree_of_a_stopping_relay_keeps_its_quorum_or_repairs_as_after_a_crash` and the next one in `tests/mesh/test_contact.py`;
`test_a_node_outside_a_tree_with_a_quorum_is_not_current` in `tests/operations/test_rolling_restart.py`.
