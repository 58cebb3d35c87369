# A stopped copy of a node paused a bare majority

**Found by** an independent test of copies on real nodes. It has no script.

**Symptom.** With 3 of 5 nodes running, a copy of one of them started and was stopped again. The fleet decided one more epoch,
and then had no quorum until another node returned. Nothing forked.

**Cause.** The root kept the copy's claim and named it in the next record. The original voted for that record as confirmed,
and lost its confirmation by it.

**Fix.** A confirmed boot votes as unconfirmed for a record that names another boot of its node, as a vouched one already did.
The record then needs a quorum without that confirmation. A root that abandons a record discards its claims, and running boots
claim again. Only a vote is weakened, so every quorum was one before.

**Cost.** One failed proposal after such a copy.

**Limit** (from the code, not reproduced). If the root changes during that proposal, the next one must recover the record. It then needs a quorum
without the original's confirmation.

**Tests.** `test_a_stopped_copy_does_not_pause_a_bare_majority` in `tests/simulator/test_replacements.py`, and on real nodes
`test_a_bare_majority_resumes_once_a_copy_has_stopped` in `tests/operations/test_copies.py`. For the former, the simulator now
reconnects a resumed process on radio.
