# An inferred fork dropped a kept setting

**Found by** reading `publish --keep`, for a branch that no node has any more.

**Cause.** The inference stops at the newest kept directive whose effect the epoch shows, such as a freeze that both branches have. The settings before it were restored only if the epoch had some value for their names.

**Fix.** A directive without a tried setting is never refused, so its values are restored whenever the epoch lacks them.

**Left.** A `horizon`, `model`, `holidays` or rollback without effect may have been refused before the fork or signed after it, and both give the same epoch and kept chain. Repeating it wrongly would end the chains or
drop training, so it is omitted, and the command warns. `test_an_inferred_fork_drops_no_kept_directive` is an expected failure.

**Test.** `test_a_kept_setting_takes_effect_although_the_fork_is_inferred_too_late`.
