# A mover kept every new learner from serving

**Found by** an independent test on real nodes.

**Symptom.** After one sensor had moved into a cluster without its majority, no later new device served that cluster's head. Nor did an earlier learner after its restart.

**Cause.** A learner may not serve below the versions that it had in another cluster. The record has one such floor per cluster, and the mover raised it above the head for all.

**Fix.** From level 2, the record lists the learners to which a floor above the head does not apply: those that were in no cluster, and those whose own floor the head had reached.
A field of the cluster's entry would have changed the bytes of level 1.

**Test.** `test_a_mover_keeps_no_other_learner_from_serving_the_head`.

**Cost.** About 2 bytes per such learner, only while a floor is above a head. The fix takes effect once level 2 is active.
