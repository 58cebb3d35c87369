# A rollback behind two changes of settings failed across a generation

**Found by** an independent test on real nodes, once. The simulator repeats it every time.

**Symptom.** Two changes of `holidays` and a rollback were pending when `recover --destroyed` started a generation. The rollback ended as `failed`, although its version was saved.

**Cause.** An epoch applies one change that needs a trial, so the rollback came after round 1 of the renamed cluster. The proposer inferred the former identifier from the head's parent, which names it only at round 0.

**Fix.** The proposer searches the cluster that the signed directive names. A version from before a change of `horizon` or `model` stays unreachable.

**Tests.** `test_a_rollback_that_waits_behind_two_trials_follows_its_cluster`.

**Cost.** None.
