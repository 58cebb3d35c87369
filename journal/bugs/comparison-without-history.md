# Members without history disabled the loss limit

**Found by** an independent test of the rounds: `members_without_history_disable_loss_limit`.

**Symptom.** With history on 12 of 100 members, a worsening model reached 2.1 times its best loss after 80 rounds.

**Cause.** The comparison's sample is drawn from all members. If none of them had history, the head became the best version.

**Fix.** In such a round, the validation wave scores the best model too. That wave widens until it finds members with history.

**Cost.** One more model in the validation of such a round.

**Test.** `test_the_best_version_limits_the_loss_if_no_sampled_member_has_history` in `tests/rounds/test_comparison.py`.

**Follow-up.** The further model made a cluster whose validation raises delay the others, which
`test_an_error_on_one_model_pauses_only_its_cluster` showed. A validation that has failed on every member
is no longer repeated.
