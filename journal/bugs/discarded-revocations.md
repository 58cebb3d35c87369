# Discarding a conflicting change undid a revocation

**Found by** an independent test of the operator's tools, and a review of the manual (N19):
`discarded_revocation_keeps_node_revoked`.

**Symptom.** After `publish --keep`, a revoked key was valid again. A node that had already stopped for the revocation
never started again, and stayed an absent voter.

**Cause.** Revocations were derived from the kept branch alone, and a stopped node cannot learn of that branch.

**Fix.** A revocation is final. A node that finds a conflict or discards its branch shares each revoking change after
the fork, with the fork's hash. All nodes keep the union, and apply it to the identities that existed before the fork.
Indexes and node names that a branch created later mean something else on the other, so they are spared. The script
expected the node to rejoin, which contradicts finality. Its defect, a voter that can never return, is fixed the other
way: the device leaves the roster and the state directory.

**Rejected.** Having `publish --keep` repeat the revocations is not enough, since it may reach no node of the other
branch. Having nodes refuse a resolution that lacks theirs leaves a conflict that only access to those nodes' APIs could
end.

**Cost.** A mistaken revocation needs a new enrollment, and a discarded replacement must be repeated. Each node stores
the shared changes.

**Test.** `tests/node/test_branch_revocations.py`; `test_a_node_that_a_discarded_change_revoked_leaves_the_roster` and
`test_unpublished_revocations_outlast_keeping_the_fleet` in `tests/operations/test_change_conflicts.py`.
