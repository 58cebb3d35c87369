# The minority rule counts devices in a cluster that a repartition moved them out of

**Found by** the fault campaign: `fault_campaign.py --seed 11959`, 1 of 6,000 schedules.

**Symptom.** `cluster_minority`: epoch 16 changes cluster c2, although 8 of its 16 members lack epoch 15.

**Cause.** The rule was wrong. A node with a full disk commits nothing from epoch 9 to 16, but answers the choice wave
of epoch 10. Two of its 5 members of c2 choose c3, and commit that in epoch 17. So c2 has 14 members, as its record says, and 8 of them
hold epoch 15: a majority. `MinorityCheck` omitted a device only if its newest commit was the survey's epoch, 9. These have epoch 8, so it
still counted the two in c2.

**Fix.** Each device records its answer to a choice wave as a `cluster_choice` event. If that answer reached the proposer of the partition,
the rule counts the device in the chosen cluster until its next commit. It no longer omits any device for a survey, so it now also
finds a minority among devices that chose a cluster and stopped before its commit.

Omitting every device of the `Choose` event was rejected, since it would have hidden the node's other 3 absent members.

**Cost.** One history event per device and partition, grouped by node and cluster.

**Tests.** The seed is in `tests/simulator/failed_seeds.txt`. In `tests/simulator/test_membership.py`,
`test_the_minority_check_counts_devices_that_chose_a_cluster_and_never_committed_it` seeds a bug that the former rule missed.
