# One late device restarted the election of 400,000

**Found by** the simulation of [one radio log of 400,000 devices](../one-radio-log.md).

**Symptom.** No version was saved in the 550 s for which the root's death was followed. A large orphan began a census after 43 s, and reached 98% of the fleet. A single device became a root after 77 s, and won. Its census
took 317 s, and its tree fell apart before that ended.

**Cause.** Orphans on field links used their provisioned rank, and a small subtree notices a failure last. The winner's first census had counted only itself, so its second listed all others as absent.
Every device that joined then dialed all of its neighbors.

**Fix.** An orphan's rank is the roster's size over its subtree's, so the largest wins. Besides, a device starts no search from a list that names itself.

**Cost.** After a cut, the root is the largest orphan, and not the most central one. With 2,000 devices and 12 seeds, the next version followed the root's death by 45.6 s in the mean, against 46.7 s (simulated).

**Test.** `test_on_field_links_a_large_orphan_wins_against_a_single_one_with_a_lower_rank` in `tests/mesh/test_election.py`.
