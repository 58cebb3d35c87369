# No member validated in a large cluster of new sensors

**Found by.** An independent test of the core, with `few_members_with_history_miss_validation`.

**Symptom.** With history on 6 of 2,000 members, most epochs had no version: "no member validated the candidate".

**Cause.** The score stride drew about 64 of all members, also in the widest scope, whether they could score or not.

**Fix.** The stride follows the share of members with history, which the collect wave measures.

**Cost.** More members without history run a score job, which ends before any forecast.

**Test.** `test_few_members_with_history_validate_every_round_of_a_large_cluster` in
`tests/rounds/test_members_without_history.py`.
