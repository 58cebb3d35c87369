# A node restart ended a device crash early

**Found by.** An independent test of the operator's tools, with the script `node_restart_ends_device_crash_early`.

**Symptom.** A device that a `device_crash` had stopped for good started with its node and served later rounds, in `up`
and `simulate`.

**Cause.** The injector derived a node's pause and conditions from all active faults, but not its stopped devices. The
first of two overlapping device crashes also ended both.

**Fix.** It counts the active crashes of each device, and stops those devices again after each start of their node.

**Cost.** A seeded schedule with such an overlap now has a longer outage.

**Test.** `test_device_stays_stopped_through_a_node_restart_and_an_overlapping_crash` in tests/faults/test_injector.py.
