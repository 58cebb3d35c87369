# `verify` excused a stall silently, on the proposer's count

**Found by** an independent review of [an earlier fix](verify-first-model-without-history.md) (`verify_omits_note_for_excused_stall`).

**Symptom.** A cluster had no version for 30 epochs, and `verify` printed no note. A wrong count of members without
readings would have hidden a real stall.

**Cause.** The rule took that count from the proposer. It omitted the excused epochs, which also reset the stall's length.

**Fix.** That count is removed. Each member records `skip_update` when its training finds too few readings. An epoch before a
first model is excused only if the other voters are no majority, or fewer than 3. It does not reset the length, and the stall is a note.
The excuse has no limit in time, since readings can take days, but each member that a collect wave hears must record it anew.
A second review found that this excused members that missed every collect wave. The usual limit of 12 such epochs in a row applies again.

**Cost.** One history event per round for such members. Histories without it get no excuse, nor do members outside a round's sample.

**Tests.** `test_a_real_stall_before_a_first_model_fails` seeds a wrong count and a dropped candidate.
`test_a_pause_for_lack_of_readings_is_a_note`; `test_members_without_history_excuse_only_a_missing_first_model`.
