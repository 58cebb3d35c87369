# `publish --keep` restored a refused `model` or `horizon`

**Found by** reading the command, and reproduced on a real node: the refused model was signed again and refused again, so the discarded horizon stayed, with exit code 0.

**Cause.** An epoch keeps only the newest refusal. The command infers earlier ones from the epoch's values, which is impossible once the discarded branch has set the same names.

**Fix.** `fleet set` records the chain hash of a refused change in the registry, and a resolution omits that change.

**Cost.** 32 bytes per refusal in a new registry field with a default, which release 0.5.0 ignores.

**Left.** A copy that has not seen the refusal (another copy signed it, or the command did not wait) still infers it. `test_a_refusal_that_this_copy_has_not_seen_is_not_signed_again` is an expected failure.

**Test.** `test_a_resolution_restores_the_model_from_before_a_refused_one`.
