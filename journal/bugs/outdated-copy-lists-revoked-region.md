# An outdated copy listed a revoked region again

**Found by** an independent test of the change that lets `revoked_regions` shrink.

**Cause.** `announce_revoked_regions` trusted this copy's registry of a region that it had not reached, and so removed a name that another copy had rightly announced.

**Fix.** A name is removed only if the command has caught up with that region, and it has devices.

**Test.** `test_an_outdated_copy_lists_no_revoked_region_again`.
