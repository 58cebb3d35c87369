# A cluster whose majority needs slow disks did not train

Found by `fault_campaign.py --seed 3722`, which reports `stalled_cluster`. With rounds of 4 s,
writes took 0.48 s on 5 of 11 nodes. Two of three clusters got no version for 36 s, until that ended.

**Cause.** The write timeout was a twelfth of the interval, 0.33 s. It grew only if the fleet's quorum
needed the slow disks, and the other 12 of 23 devices were a quorum. The manual described this pause, but
the members were connected and their late votes are in the history. The seed passes at 4dd9c57, which has
the same rule for the timeout.

The pause is not confined to that seed. With rounds of 1 s and half of a cluster on disks with writes of 0.5 s, it got
1 version while the other cluster got 64 (`LightFleet(30, 15, 2)`). The checker reported it in 1 of 132 schedules with
slow disks on just under half of the nodes.

**Fix.** A member whose vote waits for a write reports its cluster and a sufficient timeout in the collect answer. Only
completed writes yield that timeout, so frozen disks, full disks and absent devices report nothing. The proposer takes
the lowest timeout, up to 30 s, that completes a cluster's majority, and repeats the wave. Of 784 such schedules, 4
failed before and none after.

An independent test of slow disks then found that disks which finish between rounds reported nothing, and missed every
validation as witnesses. Members that answer in time now report their slow disks too.

**Cost.** Such a cluster slows the rounds of all others.

**Frozen clusters** at first raised no timeout. An independent test of clients' requests found that they too need their majority, for a
rollback or a restarted member. That exception is deleted, so their slow disks now slow the other clusters too
(`test_a_frozen_cluster_on_slow_disks_commits_a_rollback`).

**Test.** Seed 3722 in `tests/simulator/failed_seeds.txt`, and `test_rounds_wait_for_slow_disks_that_a_cluster_needs` with
the two tests after it in `tests/simulator/test_disk_faults.py`.
