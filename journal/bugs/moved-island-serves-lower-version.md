# A device served a lower version after `link add` moved it

**Found by** an independent test on real nodes.

**Symptom.** A leaf whose relay was revoked got a link into another region. It served version 14 after 511,873.

**Cause.** `link add` took any island of under 3 devices for one that had never had a version, and enrolled it in the other region, which numbers its own versions.

**Fix.** The command moves an island only if the registry shows that none of its devices ever had a link out of it. Otherwise it changes nothing, and names the two ways out. Raising the other region's
numbers instead would take a generation there, which renames all of its clusters for one device.

**Test.** `test_a_device_that_may_have_served_a_version_stays_in_its_region`.

**Cost.** Such a device needs a route in its own region, or is revoked and enrolled as a new device.
