# Stale landmarks dissolved a frozen or absent cluster

**Found by** an independent test of repartitions: `stale_landmarks_dissolve_frozen_cluster` and
`stale_landmarks_end_cluster_without_majority`.

**Symptom.** After a drift of the whole fleet, the connected members of such a cluster trained in another one, and their chain ended.

**Cause.** The cluster kept its landmarks while the others got new ones, which were then nearer to its members.

**Fix.** Each device applies one rule to its survey answer, its choice and its request to move: no established member enters or leaves
a carried cluster. A cluster that resumes is surveyed in the first wave in which its members may ask to move.

**Rejected on paper.** A veto on the counted choices misses moves between repartitions, and blocks the other clusters during a freeze.

**Cost.** A member whose load changes stays in a frozen cluster. A repartition waits one epoch if a cluster becomes carried during
its survey. Moves wait one epoch after a partition. With 3 outliers in the fleet, a cluster that resumes causes one survey.

**Tests.** `test_a_locked_cluster_keeps_members_that_are_nearer_to_new_landmarks` and
`test_a_resumed_cluster_with_stale_landmarks_keeps_its_members` in `tests/simulator/test_drifting_clusters.py`.

## After the resume

**Found by** a review of that fix, and by an independent test of freezes: `proposer_restart_after_resume_ends_chain`.

**Symptom.** The members of a resumed cluster still moved by the stale landmarks, if a quarter of the fleet was absent or the
proposer restarted before the next round.

**Cause.** The protection ended with the resume. The survey that had to follow was pending only in the proposer's memory, and needs 3/4 of the fleet.

**Fix.** A partition lists the clusters that it carried over, in `stale_numbers`. Their members stay, and any proposer starts a survey,
until one has included them. Stored partitions lack the field, and open with no stale cluster.

**Cost.** One byte per partition, and one per stale cluster. If the survey confirms the landmarks, a partition that only removes the mark
takes a choice wave and one epoch without versions.

**Tests.** The second test above, `test_members_move_again_once_a_survey_confirms_stale_landmarks`, and `tests/clustering/test_carry_over.py`.
