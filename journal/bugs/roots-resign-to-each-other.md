# Two live roots resigned to each other

**Found by** an independent study of failover on radio, in a simulation of 20,000 devices without a link survey.

**Symptom.** An orphan with 53% of the fleet became a root. It and the running root resigned within a second of each other, and elections followed for 100 s.

**Cause.** The running root lost its quorum, and cleared its term. It then resigned to the fragment's lower rank, while the fragment resigned to the term that the root's descendants still stated.

**Fix.** For as long as another root can act on the lost term, the root takes it back rather than resign to a lower one. See [the rule](../election.md).

**Cost.** A root that regains contact within that time stays the root, even against a tree with a lower term and a quorum.

**Test.** `test_a_root_that_has_just_lost_its_term_and_a_fragment_do_not_resign_to_each_other` in `tests/mesh/test_election.py`.
