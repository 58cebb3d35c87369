# At level 1, an undecided generation undid later training

**Found by** a review of [the mark's level](generation-mark-at-level-1.md), with a script of the consensus core.

**Symptom.** Only one device had accepted a generation's first record, and the others resumed without the statement. When it returned, the proposer recovered that record, and
each cluster started again from its model before the pause.

**Cause.** At level 1, merged votes name the highest accepted record, but not who accepted it. So the proposer could not see that the other voters were a quorum.

**Wrong guess.** An earlier entry concluded that level 1 has no fix, because the votes are equal whether one voter or a quorum holds the record. But they also give its ballot, and the proposer has its head.

**Fix.** `is_generation_refuted`. A ballot and its record draw their nonces from one counter, so phase 1 shows whether the highest ballot is the one that created the record. Voters accept that ballot only
while their head is the record's parent, and refuse all records with versions afterwards. If the head is two or more epochs after that parent, a quorum without them has decided it. That is the evidence
which the marks give at level 2, so the proposer starts a higher generation from its head. No message changes, and the holder may run release 0.5.0.

| Option | Verdict |
|---|---|
| `recover --destroyed` refuses at level 1 | Raising the level needs a quorum. So a storm during an upgrade would leave only the recovery on the disks |
| The holder abstains | It does nothing for a holder of 0.5.0, and stalls for good once a quorum holds the record |
| Replace the record behind any second epoch, whatever its ballot | A proposer of 0.5.0 may have decided it under a later ballot |

**Tests.** `test_at_level_1_an_undecided_generation_resets_no_later_training` and `test_at_level_1_a_generation_that_a_later_ballot_has_decided_is_recovered`. The search's scope `level_1_stale_record`
(767,482 states) has a violation only without the rule. In `level_1_late_recovery` (1,890,796 states), a second proposer may have recovered the record.

**Cost.** None.

**Left.** The record is still recovered if a second ballot was interrupted with it too (`test_at_level_1_a_twice_interrupted_generation_resets_no_later_training`, an expected failure): votes and head then equal those of
the decided record in the second test. A proposer of release 0.5.0 recovers it in any case. `fleet activate --level 2` ends both.
