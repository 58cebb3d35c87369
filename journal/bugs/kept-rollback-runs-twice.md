# A kept rollback ran twice

**Found by** a review of [the fix for skipped directives](kept-directive-skipped.md).

**Cause.** `publish --keep` signs again each kept directive that its gateway's epoch has not applied. If that gateway lagged, later epochs had applied them. Two changes of the horizon
could run twice as well, and discard all models.

**Fix.** The proposer decides, since only it has the newest policy. The resolution and the directives that are signed with it count down in `remaining_count`. A policy that already follows
the kept chain waits for the last of them, and passes all in one step without effect. So the record needs no new field.

**Cost.** A proposer of 0.5.0 ignores the field, and repeats them as before.

**Test.** `test_a_resolution_through_a_lagging_gateway_repeats_no_rollback` and `test_a_kept_directive_is_applied_once_on_either_branch`.
