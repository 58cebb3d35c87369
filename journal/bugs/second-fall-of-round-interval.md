# A device that missed a second fall of the round interval returned late

**Found by** a review of the fix for [a lower round interval](lowered-round-interval.md). No script shows it.

**Symptom.** In a simulation, the interval fell to 10 s and rose to 900 s. A leaf was cut off, and a regular round committed another
fall. After a link other than its parent's had healed, the leaf stayed behind for over 3 rounds.

**Cause.** A silent link counts as up until it is tried. Its other end tried its links only at the first fall of its boot, and then
only those on which it had never heard anything.

**Fix.** At each fall, a device tries every neighbor that it has not heard since.

**Cost.** One beacon per link and fall.

**Test.** `test_a_device_that_missed_a_second_fall_of_the_interval_catches_up_within_3_rounds` in `tests/mesh/test_contact.py`.
