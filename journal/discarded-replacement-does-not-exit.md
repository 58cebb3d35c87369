# The node of a discarded replacement keeps running (open)

**Found by** an independent test of the operator's tools: `discarded_replacement_does_not_exit`.

**Symptom.** On `stream`, both sides of a cut replace one node, the kept side later. After
`publish --keep`, the discarded node reports no quorum and advises `recover`, instead of exiting with
code 5. Its peers refuse it, and the fleet trains. It does exit if `publish` reaches its API.

**Cause.** The peers close its connections when they apply the kept branch, before it can download that.

**Not fixed.** `stream` would need a state in which a revoked peer may only download changes, as the
field transports have. That changes how revocations are enforced, and was not attempted. Stop the
process, and do not run `recover`.

**Test.** A strict `xfail` in `tests/operations/test_discarded_branches.py`.
