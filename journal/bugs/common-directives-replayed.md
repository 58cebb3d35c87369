# `publish --keep` repeated directives from before the fork

**Found by** an independent test of the operator's commands. A conflict over `gossip_steps` ended all chains, an old rollback ran again, and a discarded rollback stayed if an earlier one had the same target.

**Cause.** Without a gateway on the applied branch, the command repeats the newest directives whose effect the epoch lacks. A superseded horizon or rollback lacks its effect too.
The reversal of rollbacks matched their targets against the whole kept history.

**Fix.** Of those directives, only the last value of each setting is repeated, which changes nothing if it is in effect. Rollbacks are counted by target, in the kept chain and in `rollback_ranges`, for both decisions.

**Rejected.** Refusing the command without such a gateway would leave an operator with one gateway unable to end the conflict.

**Later.** That inference [signed a refused directive again](refused-directive-signed-again.md), and now serves only a branch that no node has any more.

**Tests.** `test_a_superseded_horizon_from_before_the_fork_is_not_set_again`, `test_only_the_rollback_after_the_fork_is_reversed`.
