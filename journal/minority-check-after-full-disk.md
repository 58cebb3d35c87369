# The minority rule counts devices in a cluster that a repartition moved them out of

**Open. Found by** the fault campaign: `fault_campaign.py --seed 11959`, 1 of 6,000 schedules.

**Symptom.** `cluster_minority`: epoch 15 changes cluster c2, although 8 of its 16 members lack epoch 14.

**Cause.** The history indicates a false alarm. A node with a full disk commits nothing from epoch 9 to 14, but answers the choice wave
of epoch 10. Two of its 5 members of c2 move to c3, and commit that in epoch 15. So c2 has 14 members, as its record says, and 8 of them
hold epoch 14: a majority. `MinorityCheck` omits a device only if its newest commit is the survey's epoch, 9. These have epoch 8, so it
still counts the two in c2.

**Fix.** None was attempted. The rule could take the reassigned devices from the `Choose` event, but that changes a checker after a
failing run, and needs an independent review.

**Test.** A strict `xfail` in `tests/simulator/test_open_seeds.py`.
