# A fault schedule waited for revoked devices

**Found by.** A search for the mistake of [the observer's roster](observer-roster.md).

**Symptom.** In a test of the injector with over 1% of revoked devices, a rolling restart did not go on to the next
node.

**Cause.** It waited for the recovery of all devices that `init` had placed on the node.

**Fix.** A decided epoch ends the wait for each initial device outside its roster.

**Cost.** None.

**Test.** `test_rolling_restart_does_not_wait_for_a_revoked_device` in tests/faults/test_injector.py.
