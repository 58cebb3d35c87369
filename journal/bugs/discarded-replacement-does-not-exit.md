# The node of a discarded replacement kept running

**Found by** an independent test of the operator's tools: `discarded_replacement_does_not_exit`.

**Symptom.** On `stream`, both sides of a cut replaced one node, the kept side later. After
`publish --keep`, the discarded node reported no quorum and advised `recover`, instead of exiting with
code 5. Its peers refused it, and the fleet trained.

**Cause.** The peers push one change before they close a revoked node's connections. A node on another
branch, or several changes behind, cannot apply that one.

**Fix.** As on the field transports, such a node keeps its connection for 20 s, and may download the
changes up to its revocation. The link goes down at once, and all its other frames are ignored.
At first the script still failed one run in three. The kept node's connection could be attached first, which aborted
the revoked one, so refusals now come first.

**Cost.** None. A new connection of a revoked key is still refused, so a node that was not connected keeps running.

**Test.** `test_the_connected_node_of_a_discarded_replacement_exits` in
`tests/operations/test_discarded_branches.py`.
