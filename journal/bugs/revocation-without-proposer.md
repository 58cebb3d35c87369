# All nodes were ready after a revocation while the fleet had no proposer

**Found by** a review of the fix for `cut_off_last_witness_is_ready`.

**Symptom.** One witness was cut off and the other two were revoked. If the proposer was among the three, or failed later, every
node answered 200 although the cut-off disk held the last copy.

**Cause.** [Only a proposer's node](cut-off-last-witness.md) was unready for a cut-off holder.

**Fix.** Every node that has received a revocation is unready until its head has removed those devices. The proposal says whether
all rounds have been accounted for since. If not, the proposer stays unready, and so does any node that loses its proposer.

Making only the nodes without a proposer unready is not enough: on field links, they can take a round interval to notice its loss.

**Cost.** Each revocation makes all nodes unready until its epoch commits, and a node without a quorum until it has one. They
still forecast.

**Tests.** In `tests/rounds/test_replica_replacement.py`: `test_a_node_is_unready_for_a_cut_off_witness_while_the_fleet_has_no_proposer`,
`test_some_node_is_unready_for_a_cut_off_witness_through_a_failover` and
`test_readiness_after_a_revocation_does_not_wait_for_the_round_interval`.
