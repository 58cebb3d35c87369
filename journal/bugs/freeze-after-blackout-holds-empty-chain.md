# A freeze after a blackout held a chain without a model

Found by an independent test of the fixes to fleet control (`freeze_after_blackout_holds_empty_chain`).
With a new horizon and a freeze pending at a fleet-wide restart, the cluster was frozen at version 0.

**Cause.** The freeze waited until the epoch number had grown by 3, and that number jumps after a
blackout.

**Fix.** The proposer counts the epochs for which it has deferred the freeze. A new proposer starts
again.

**Test.** `test_a_freeze_waits_for_the_new_models_although_epoch_numbers_jump` in
`tests/simulator/test_directives.py`.
