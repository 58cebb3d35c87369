# A cluster whose majority needs slow disks does not train

**Open.** Found by `fault_campaign.py --seed 3722`, which reports `stalled_cluster`. With rounds of 4 s,
writes took 0.48 s on 5 of 11 nodes. Two of three clusters got no version for 36 s, until that ended.

**Cause.** The write timeout was a twelfth of the interval, 0.33 s. It grows only if the fleet's quorum
needs the slow disks, and the other 12 of 23 devices were a quorum. The manual describes this pause, but
the members were connected and their late votes are in the history. The seed passes at 4dd9c57, which has
the same rule for the timeout.

**Not attempted.** The timeout could also grow when a cluster lacks its majority only because of slow
disks. The proposer must then tell those from absent devices and frozen disks, for which no wave should wait.

**Test.** `test_a_cluster_whose_majority_needs_slow_disks_trains` in `tests/simulator/test_open_seeds.py`.
