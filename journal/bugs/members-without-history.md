# A cluster stalled while two members had no history

**Found by** an independent test of disk replacements (`cluster_stalls_with_members_without_history`).

**Symptom.** Two members of a cluster of 4 restarted on empty disks, without readings. The cluster got no version, the
two served nothing, and `verify` reported `stalled_cluster`.

**Cause.** Below 3 updates there was no candidate, and a restarted device serves only a version that is newer than its boot.

**Fix.** If a majority answers, updates are too few and some members lack history, the head's model is committed again, as
after a rejected candidate. It needs no validation loss. The members still report `paused`, with the number that lack history.
Merging the cluster would discard its model for a gap of two days, and training on 2 updates would weaken the rule on updates.

**Cost.** One version per round that names the same model. A cluster that has no model yet starts a survey instead, which merges it.

**Test.** `test_a_restarted_member_serves_although_too_few_have_history` in `tests/simulator/test_small_clusters.py`.
