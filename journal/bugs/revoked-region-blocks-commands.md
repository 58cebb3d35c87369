# A region without devices blocked `ca rotate`

**Found by** an independent test of the operator's commands, which decommissioned a region.

**Cause.** Every command expected a running node in each region that `init` had created.

**Fix.** Commands and clients with a state directory skip a region whose devices are all revoked. Revoking a whole region needs `--force` only if that
separates others.

**Test.** `test_a_region_without_devices_blocks_no_command`.
