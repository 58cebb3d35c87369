# A cluster that few devices had restored waited for the regular round

**Found by** a review of the pacing rules.

**Symptom.** A paused cluster regained its majority through one device, and got its next version up to an interval later.

**Cause.** The root guessed from the tree's size whether a repeat could help. It needed a growth of 3% of the roster, whatever the clusters of those devices were.

**Fix.** The member table names each cluster's devices, so `MissingMembers` checks a census for those that a paused cluster lacked. As many joins as the cluster lacks members wake the root for that census.
Under churn, most joins belong to other clusters, so that number triples with each census. If only paused clusters lacked a version, growth by other devices no longer permits a further repeat.

A device causes at most two rounds until it is counted: one confirms it, and it trains in the next. On radio, each starts a quarter of the interval after the previous one at the latest.

**Cost.** `streets` with 120 devices, a storm and a cut sends 19.0 kB per interval instead of 17.8, in 15.8 rounds instead of 14.6 (simulated, 8 seeds, standard error 0.6 kB).

**Rejected.** Without the one repeat that any request gets, it sends 18.6 kB, but 2 of the 8 seeds miss a save.

**Tests.** `test_a_cluster_that_one_device_restores_does_not_wait_for_the_regular_round` and the next one in `tests/rounds/test_early_rounds.py`.

**Open.** A second test cut two members off for 50 s. They stay in the tree, so they wake no root, and no census finds them. No fix was tried.
`test_a_cluster_whose_members_return_from_a_cut_does_not_wait_for_the_regular_round` is an expected failure.
