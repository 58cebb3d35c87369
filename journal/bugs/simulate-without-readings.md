# A topology without readings could not be simulated

**Found by.** An independent test of the operator's tools, with the script `pilot_cannot_be_simulated`.

**Symptom.** The `simulate` step of the pilot guide exited 2: the fleet stalled after round 0.

**Cause.** That step's fleet directory has no readings, so no device had a signature.

**Fix.** `simulate` runs a temporary copy of the devices and links with a recipe of one kind of load, and says so. It
reports no accuracy, and refuses the options that need a held-out range.

**Rejected.** Writing reading files, which takes a billion values for 400,000 devices (computed).

**Cost.** None.

**Test.** tests/simulator/test_stand_in_readings.py.
