# One slow disk delayed every round

**Found by.** An independent test of [the previous fix](slow-disks-as-lost-nodes.md), with the script
`one_slow_disk_delays_every_round`. Writes of 20 s on 1 of 5 nodes made rounds take 81 and 100 s.

**Cause.** Every flush waited for pending writes, whether or not the quorum needed them.

**Fix.** A flush waits for writes only after a flushed wave of the same epoch has lacked its quorum. If the tree
holds enough devices, the root repeats that wave at once, and announces no shortfall.
A validation that found too few witnesses among all members counts too: without that, writes of 60 s cost a version.

**Cost.** Up to one failed attempt per epoch while the quorum needs slow disks.

**Not fixed.** On `dtls`, each wave still waits for its own timeout of about 25 s. Two rounds took 25 and 75 s, as in 0.3.0.
Without the 22 s that field links add to each timeout, `no_wave_on_field_links_waits` passes, but only because it covers
two rounds. Each expiry raises the timeout by half, so with writes of 30 s, the validations of 7 simulated rounds took 5, 7,
9, 14, 20, 29 and 30 s. That growth is what lets a fleet go on whose work has become slower for good, so the attempt was undone.

A second attempt limited the first write timeout to 10 s, so that such a disk counts as slow. Simulated on `wisun-150`, with writes of 30 s for 7 rounds:

| Slow disks | Seconds in waves, before | After | Saved versions, before | After |
|---|---|---|---|---|
| 1 of 5 | 934 | 25 | 7 | 7 |
| 1 of 3 | 973 | 18 | 7 | 0 |
| 3 of 5 | 1,035 | 1,023, with `no quorum` for 100 s | 7 | 7 |

A cluster can need a disk that the fleet's quorum does not. A pause is worse than a late round, so this was undone too.

**Test.** `test_no_round_waits_for_a_disk_that_the_quorum_does_not_need` in `tests/simulator/test_disk_faults.py`.
