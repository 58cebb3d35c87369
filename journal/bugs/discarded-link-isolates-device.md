# A discarded link and a final revocation isolated a device

**Found by** a review of the rules for discarded changes, and reproduced on real nodes by the test below.

**Symptom.** One copy of the state directory gave a leaf a new link, and then revoked its only other neighbor.
`publish --keep` discarded that branch, and left the leaf without any link, with no message.

**Cause.** A revocation outlasts its branch, but its connectivity check had counted that branch's links.

**Fix.** If a discarded branch revoked a device, `publish --keep` signs again those of its links that join two
components of the mesh. Its other links stay discarded.

**Cost.** One more download of the discarded branch. The command knows only the branches of its own copy and of the
nodes that it reaches, and restores no route through a discarded enrollment. Those cases need `meshfl link add`.

**Test.** `tests/operations/test_discarded_links.py`.
