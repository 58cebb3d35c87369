# A freeze on the kept branch never took effect

**Found by** an independent test of the operator's commands, which signed `fleet freeze` and `fleet set` on the two sides of a cut.

**Cause.** Once an epoch has applied a directive of another branch, it applies only those of a higher term. The kept ones have the former term.

**Fix.** `publish --keep` signs the unapplied directives again in the new term. The proposer cannot do that, since a policy records only the hash of
its head, and not where it forks. The command finds the fork in the chain that has the applied hash. If no reached node has that chain, it repeats the
directives from the applied position on, and before that those whose effect the epoch lacks.

The same report showed the reverse: a discarded setting or freeze stayed in effect. The command now compares the epoch with the kept directives, and signs
the difference. It left `horizon` and `model` [at first](discarded-horizon-and-rollback-stay.md).

**Cost.** If the gateway lags behind an epoch that has committed a kept rollback, that rollback [ran twice](kept-rollback-runs-twice.md).

**Test.** `test_a_kept_freeze_takes_effect_after_epochs_applied_the_other_branch`, `test_a_resolution_repeats_no_rollback_from_before_the_fork`,
`test_a_resolution_reverses_the_discarded_settings_and_freezes`.
