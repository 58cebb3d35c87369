# One slow disk delayed every round

**Found by.** An independent test of [the previous fix](slow-disks-as-lost-nodes.md), with the script
`one_slow_disk_delays_every_round`. Writes of 20 s on 1 of 5 nodes made rounds take 81 and 100 s.

**Cause.** Every flush waited for pending writes, whether or not the quorum needed them.

**Fix.** A flush waits for writes only after a flushed wave of the same epoch has lacked its quorum. If the tree
holds enough devices, the root repeats that wave at once, and announces no shortfall.
A validation that found too few witnesses among all members counts too: without that, writes of 60 s cost a version.

**Cost.** Up to one failed attempt per epoch while the quorum needs slow disks.

**Not fixed.** On `dtls`, each wave still waits for its own timeout of about 25 s. Two rounds took 25 and 75 s, as in 0.3.0.

**Test.** `test_no_round_waits_for_a_disk_that_the_quorum_does_not_need` in `tests/simulator/test_disk_faults.py`.
