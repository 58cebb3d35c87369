# A lost version kept the replicas unready under churn

**Found by** a review of [an earlier fix](ended-head-uncertified.md), and shown on real nodes.

**Cause.** A round counted as lost only if one collect wave had all voters, which a large fleet never has.

**Fix.** The proposer adds up the waves that missed the round. The earlier attempt at this was unsafe, since a node that had answered could pull the round and stop.
Now an absent replica counts as unheard again, and the search starts over if that replica has no device index yet. A dead voter still blocks it until its revocation.
A first version kept the search only in the proposer's memory, and failed once the test happened to stop that node. From protocol level 2, the record names the unheard voters if they are at most 64.

**Tests.** `test_a_round_counts_as_lost_once_each_voter_has_answered`, which was an expected failure, and `test_waves_add_up_unless_an_absent_replica_may_have_pulled_the_round`.
The random walks of `tests/archive/test_readiness.py` use the search.
