# A revocation on a conflicting branch spreads no further after a rotation (open)

**Found by** a review of the rotation. `test_a_revocation_on_another_branch_outlasts_a_rotation` is an expected failure.

**Cause.** Peers refuse a revocation of a retired key, unless the new key repeats it. The rotation repeats all that it sees.

**Why it stays.** The node that returns presents an old signature, and nothing proves its date. The holder of a retired key can give the same bytes to a node that missed the rotation.

| Rejected | Why |
|---|---|
| Peers accept it, or `publish --keep` signs it again | A retired key could revoke the whole fleet for good, through one misled node |
| The retirement waits for every node | One dead device would keep a leaked key valid |

**Bound.** The retirement needs a node in contact with a majority. So does `Published`, now also [behind a distant cut](distant-cut-claims-majority.md). The loss thus takes a revocation
whose command has warned that the other nodes may lack it, or a forced rotation.
