# A device that was enrolled during a flapping cut served one round late

**Found by** the fault campaign, in seed 816370.

**Symptom.** The device voted for epochs 6 to 8, and first served version 9.

**Cause.** The cut hid it from the collect waves of all three epochs, and healed for each proposal. Its request to join thus reached no record. It retried outside the wave only after its third commit,
5 ms after the proposal of epoch 8.

**Fix.** A device that has been cut off retries after its first commit, as it already did on field links.

**Test.** `test_a_device_enrolled_during_a_flapping_cut_serves_within_three_rounds`.

**Cost.** A retry that misses the record repeats one collect wave, at most once per epoch.
