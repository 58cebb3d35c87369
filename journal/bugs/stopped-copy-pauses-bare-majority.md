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

## The root crashes during that proposal

**Symptom.** On real nodes, 3 connected nodes of 5 then decided nothing until a fourth returned. The next root had to recover
the record, only its creator may abandon it, and the original voted for it as unconfirmed in every attempt.

**No recovery rule can help.** Let node 0 be the root, node 4 the original, and let node 2 have accepted the record. Nodes 1, 2
and 4 see the same in two runs. In the first, node 0 and the copy are dead. In the second, nodes 0, 2 and 3 have decided the record, and nodes 0 and 3
continue behind a cut with the copy, which is now confirmed. That side must continue, since it looks the same after an ordinary
restart of node 4. So nodes 1, 2 and 4 must pause in both runs, and the record must not be created.

| Option | Result |
|---|---|
| Any proposer abandons a record that names another boot | It forks in the second run |
| The original votes as confirmed for a recovered record | The record is decided, and the fleet stalls one epoch later |
| Claims travel in the votes of phase 1 | On paper: it deletes the most code, but a node with a slow disk casts no such vote, and would never be named |
| The root forgets all claims when a collect wave starts | On paper: a claim that always arrives after the record, as from deep in a radio mesh, would never count |
| **The root drops a claim whose device voted only as confirmed in phase 1** | Built. A confirmed boot never claims, so that vote proves that the named boot is running |

Two connected copies vote twice, which counts as unconfirmed, so they still alternate. The rule only removes records that a proposer
could create, so it cannot add a fork. A claim gains the sender's index, in 1 to 5 bytes.

The exhaustive search now also fails on a new record that displaces a confirmed voter of its phase 1. It finds that violation without the rule.

**Limit.** A record still names a copy that voted in its collect wave, or whose original did not. From its first acceptance on, the
original counts as restarted after a crash. The same holds if only some devices of the copy voted.

**Tests.** `test_a_stopped_copy_does_not_pause_a_bare_majority` in `tests/simulator/test_replacements.py`, and on real nodes
`test_a_bare_majority_resumes_once_a_copy_has_stopped` in `tests/operations/test_copies.py`. For the former, the simulator now
reconnects a resumed process on radio. `test_a_bare_majority_survives_a_root_crash_after_a_stopped_copy` covers the root's crash, and
`test_an_accepted_record_that_names_a_copy_leaves_the_original_no_bare_majority` in `tests/consensus/test_copies.py` the limit.
