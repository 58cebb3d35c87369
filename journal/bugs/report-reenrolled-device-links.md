# A re-enrolled device that was cut off delayed the report's rounds

**Found by** a lead of an independent test of the operator's tools, which had no script.

**Symptom.** `up` reported unfinished rounds during the cut. This was reproduced with scripted history entries, not on
real nodes.

**Cause.** The observer gave the device the links that its identifier has in the fleet directory, so it counted as
connected.

**Fix.** Those links apply only to the initial device. A re-enrolled one is isolated with its node, like any enrolled
device.

**Cost.** None.

**Test.** `test_device_enrolled_again_is_cut_off_with_its_new_node` in `tests/report/test_observer.py`.
