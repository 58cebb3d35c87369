# A cluster whose majority needs slow disks does not train

**Open.** Found by `fault_campaign.py --seed 3722`, which reports `stalled_cluster`. With rounds of 4 s,
writes took 0.48 s on 5 of 11 nodes. Two of three clusters got no version for 36 s, until that ended.

**Cause.** The write timeout was a twelfth of the interval, 0.33 s. It grows only if the fleet's quorum
needs the slow disks, and the other 12 of 23 devices were a quorum. The manual describes this pause, but
the members were connected and their late votes are in the history. The seed passes at 4dd9c57, which has
the same rule for the timeout.

The pause is not confined to that seed. With rounds of 1 s and half of a cluster on disks with writes of 0.5 s, it got
1 version while the other cluster got 64 (`LightFleet(30, 15, 2)`). The checker reported it in 1 of 132 schedules with
slow disks on just under half of the nodes.

**Not fixed.** This design was never run:

- A member whose vote waits for a write reports its cluster and a sufficient timeout in the collect answer. Only
  completed writes yield that timeout, so frozen disks, full disks and absent devices report nothing.
- The proposer takes the lowest timeout, up to 30 s, that completes a cluster's majority, and repeats the wave.
- The cost is that such a cluster slows the rounds of all others.

**Test.** `test_a_cluster_whose_majority_needs_slow_disks_trains` in `tests/simulator/test_open_seeds.py`.
