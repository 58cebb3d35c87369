# A late freeze kept other models than the present ones

Found by an independent test of the later fixes (`late_freeze_replaces_present_models`). With one
cluster unable to train since a new horizon, a freeze first ran 4 more rounds.

**Cause.** [Counting from the freeze's arrival](freeze-after-blackout-holds-empty-chain.md) made it wait
however long ago the chains restarted.

**Fix.** That count applies only while none of the freeze's clusters has a model. Otherwise the epoch
numbers decide, so a blackout then ends the wait early.

**Test.** `test_a_late_freeze_does_not_wait_for_a_cluster_without_a_model` in
`tests/simulator/test_directives.py`.
