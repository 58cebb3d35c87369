# The protocol level never rose with 9 of 10 nodes upgraded

**Found by** the rolling upgrade test on `dtls`, in 1 of 40 runs on oversubscribed cores. Its histories were not kept. A simulation of the same steps stalled with 2 of 80 seeds, so that this was its cause is inferred.

**Cause.** A relay that lacks the level drops its subtree's count, and asks its children to move in each round. A child searched only once, among three neighbors, and that search can fail while nodes restart.

**Fix.** A repeated request starts another search, among all neighbors. An overloaded relay asks only once, so its children are unaffected.

**Cost.** While a level is pending, such a child dials all of its neighbors.

**Open.** In the second seed, all other neighbors of the child were its own descendants. Leaving would need a reversal of the subtree, which only an orphan starts. Passing the request
down was not tried, since a subtree without any other path would then search in every round.

An independent test then stalled 11 real nodes in 4 of 4 runs: the relay's children move below each other, and so create that subtree. It proposed that a device that
was asked to move refuses new children, which is untried.

**Tests.** `test_a_device_behind_an_old_relay_searches_again_after_a_failure`, and the expected failure `test_a_subtree_whose_top_has_no_other_parent_leaves_an_old_relay`.
