# `publish --keep` left a discarded horizon, model or rollback in effect

**Found by** an independent test of the operator's commands.

**Cause.** [The reversal](kept-directive-skipped.md) omitted them on purpose, because each reversal costs models. The fleet then differed from the kept branch, and the command did not say so.

**Fix.** A `horizon` or `model` is reversed like any setting, after a resume, since a freeze would refuse it. It stays if the kept branch ends with the same value.
A rollback is reversed by another, to the version that it replaced; `rollback_ranges` of `/v1/fleet` shows that version. Only a cluster's newest rollbacks count, back to the first whose target
a kept directive names, so a later resolution reverses none again.

**Cost.** Training restarts, or loses the rounds since the discarded rollback. All versions stay saved.

**Test.** `test_a_resolution_reverses_a_discarded_horizon_despite_its_freeze`, `test_a_resolution_restores_the_frozen_model_after_a_discarded_rollback` and tests/admin/test_kept_directives.py.

**Later.** An independent test found that a discarded rollback from before `recover --destroyed` stayed in effect silently. No rollback reaches a former generation, so the command now
names it (`test_a_discarded_rollback_from_before_a_recovery_is_named`).
