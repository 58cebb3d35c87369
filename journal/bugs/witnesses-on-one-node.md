# All witnesses on one node

**Found by** an independent test of disk replacement: `witnesses_on_one_node_lose_versions`.

**Symptom.** Four nodes shared a machine. Their disks were replaced in turn, with `/readyz` at 200 in between,
and most saved versions ended on no node.

**Cause.** Witnesses were spread over failure domains only. In a single domain, the three lowest identifiers
were devices of one node, and so had one store.

**Fix.** Wherever a wave carried a failure domain, it carries a *location*, which also identifies the node. Lists
of locations prefer distinct domains, then distinct nodes. That routes the validation to other nodes, selects the
witnesses, and decides whether they suffice. Versions of earlier releases get further witnesses from the
[poll](witness-succession.md) at a node's first start.

Adding the node only to a witness's answer was rejected on paper: a sample of 12 members rarely leaves the
root's node, so each round would have fallen back to a validation on all members.

**Cost.** Up to 2 further witnesses per version. A location takes 9 bytes instead of 1 to 5, unless the node's
number equals its domain's, which holds where `init` places one node on each machine.

**Test.** `test_witnesses_span_the_nodes_within_failure_domains` in `tests/rounds/test_replica_replacement.py`.
