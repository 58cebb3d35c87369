# A device with many neighbors never finished verifying the fleet's tree

**Found by** `test_a_device_with_many_sessions_recovers_from_a_long_radio_queue`, after an unrelated change to the size of
a message. No script shows it.

**Symptom.** After a long radio queue, a restarted device stayed the root of its own tree, and served nothing for 30 minutes.
All its 59 links were up.

**Cause.** Before a device joins a former tree, it asks the neighbor for a path to the root, and then for a new beacon. It
remembered only the last neighbor that had answered. So each answer invalidated the previous neighbor's, whose beacon
started another verification. These exchanges also kept the radio's queue at 12 s, so that they always overlapped.

**Fix.** The device remembers every neighbor that has answered, until it changes its tree.

In 48 simulations (16 seeds; queues of 40, 60 and 120 s), the device was still a root after 500 s in 3 before the fix, and in none after it.

**Cost.** One index per neighbor in memory.

**Tests.** `test_a_verification_stays_valid_when_another_neighbor_answers` in `tests/mesh/test_beacons.py`, and the
case with seed 10 in `tests/mesh/test_congestion.py`.
