# A reversed resolution left a replacement revoked

**Found by** an independent test of the operator's tools: `reversed_resolution_keeps_node_revoked`.

**Symptom.** `publish --keep local` ran in the wrong copy, and then in the right one. A replacement that
the first command had stopped exited with code 5 at every start, and `publish` gave no warning.

**Cause.** The node refused to start from its stored changes, before it could learn of the later term.

**Fix.** If the stored changes discard the node's own directory, the node first runs its transport without
devices or an API, and stores any later term that a peer offers. The ordinary check then decides. Peers
still refuse a revoked key, and a node that was revoked on its own branch exits at once.
That transport answers no duplicate check. At first it did, and the kept node of the same name reported a copy for an
hour (`discarded_enrollment_raises_false_duplicate`, from an independent test of the fix;
`test_a_refused_start_of_a_discarded_enrollment_is_no_duplicate`).

**Rejected (on paper).** Starting from the directory's own changes would let a node that knows it was discarded
accept readings. Having `publish` rewrite the directory would not reach one that is deployed.

**Cost.** The start of a discarded node takes up to 5 s longer to fail. If no peer with the later term answers in
that time, it exits with code 5, and must be started again.

**Test.** `test_a_replacement_starts_after_the_resolution_that_discarded_it_is_reversed` in
`tests/operations/test_discarded_branches.py`, on `stream` and `dtls`.
