# A lagging node refused the key of a kept replacement

**Found by** an independent test of the fixes for keys and recovery: `lagging_node_refuses_kept_replacement`.

**Symptom.** Two copies of the state directory had replaced one relay. A node behind it that had missed the changes
refused the kept key for good.

**Cause.** The node fetched the discarded branch's revocation before the change that exempts the kept key, and so
revoked its only source.

**Fix.** A node requests a peer's branch revocations only once it has that peer's changes.

**Cost.** A branch revocation waits for that download, as one on the chain does.

**Test.** `test_a_lagging_chain_never_revokes_the_key_of_the_kept_replacement` in
`tests/node/test_branch_revocations.py`.
