# A wholly revoked region kept `MeshflRegionUnreachable` firing

**Found by** a review of [the polls of other regions](gateway-metrics-missed-regions.md).

**Cause.** Only that region's own chain and the operator knew of it. Missing border links are no evidence, since a dead region looks the same.

**Fix.** The revocation of a region's last device also signs, in each region that it reaches, a BorderChange with `revoked_regions`. `device publish` signs it in the others.
A node neither polls nor lists those regions. `device publish` also takes a region off the list: an independent test had hidden a running one for good, through a backup that lacked its newest devices.

**Cost.** One small change per region, and such a revocation contacts all regions. Nodes of 0.5.0 ignore the field.

**Test.** `test_a_wholly_revoked_region_is_not_unreachable` and `test_the_revocation_of_a_running_region_ends_its_polls_in_all_others`.

**Open.** An outdated copy that revokes all devices that it knows hides a running region (`test_an_outdated_copy_hides_no_region_that_has_other_devices`). Release 0.5.0 hid none.
