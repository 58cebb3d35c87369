# A revocation on a conflicting branch spread no further after a rotation

**Found by** a review of the rotation.

**Cause.** Peers refuse a revocation of a retired key, unless the new key repeats it, and the rotation repeats only those that it sees. The copy of the state directory that had signed it behind a cut
was then told to replace its `operator/`, which deleted the only record that can be trusted.

**Fix.** That copy now takes only the new key. Its `publish --keep fleet` then signs its revocations again. `--keep local` is refused there, since it would discard the rotation. A command that sees
such a revocation on a node names the devices, instead of dropping it silently.

**Test.** `test_a_revocation_behind_a_cut_outlasts_the_rotation_of_another_copy`.

**Why nodes cannot do it alone.** The holder of a retired key can give the same bytes to a node that missed the rotation, so a peer cannot tell the two cases apart.
`test_a_revocation_on_another_branch_outlasts_a_rotation`, an expected failure, demands that a peer accepts the bytes that `test_the_old_key_revokes_on_another_branch_only_with_the_new_keys_signature` must refuse.

| Rejected | Why |
|---|---|
| Peers accept it, or `publish --keep local` signs it again | A retired key could revoke the whole fleet for good, through one misled node |
| The node states when it received the change | A node that was down during the rotation, and has no battery for its clock, starts with a time before the retirement |
| The retirement waits for every node | One dead device would keep a leaked key valid |

**Bound.** The retirement needs a node in contact with a majority. So does `Published`, also [behind a distant cut](distant-cut-claims-majority.md). A loss thus takes a revocation
whose command has warned that the other nodes may lack it, and the loss of the copy that signed it.
