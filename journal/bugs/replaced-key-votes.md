# The old and the new node of a replacement both voted

**Found by** an independent test of field links: `replaced_key_forks_during_change_download`.

**Symptom.** After `device replace` and one moving cut, two sides saved different models under one name. No disk was
restored.

**Cause.** Only the old node's neighbors enforced a replacement, and one was still downloading an earlier change. A vote
names an index, so the vote that it relayed counted.

**Fix.** The roster names each replaced device's incarnation, which makes a replacement an ordinary Paxos
reconfiguration. An earlier incarnation does not vote on the successor of such a record, and a later one is not
confirmed by it. The incarnations follow the bitmap in the roster's bytes, so they are hashed, stored and sent as deltas
with it, and a roster without any has its former hash. [Named boots](../two-running-copies.md) extend the rule to copies.

| Rejected (on paper) | Why |
|---|---|
| Hold a link back until the peer has all revocations | The old side needs no informed relay: any quorum of uninformed devices would do |
| The key in each vote | The proposer may lack the change too, and vote sets would no longer be bitmaps |
| A count of replacements per device | Two conflicting branches would give two keys the same count |
| No vote for the new node until it is named | Three nodes with one replaced would never resume after a blackout. As an empty voter it is within the quorum rule's allowance |

**Cost.** About 16 bytes of roster per replaced node (computed), and one early round. Replacements by earlier releases
list no devices, and are enforced as before.

**Test.** The scopes `recorded_key` and `unrecorded_key` in `tests/consensus/test_search.py` find a fork if either half
of the rule is removed. The scopes `replacement` and `replacement_blackout` have no violation in 822,526 and 1,270,857
states.
One seed in 9 of the fault campaign moves cuts between both processes (`tests/simulator/test_replacements.py`); 400 such
runs passed.
