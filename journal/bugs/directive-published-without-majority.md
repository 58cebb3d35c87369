# `fleet freeze` printed "Published" although only a cut-off device had it

**Found by** an independent test of the operator's commands, with a border device that was cut off from its region.

**Cause.** The wait for a directive's epoch ended in the same way whether or not a majority had the change.

**Fix.** Such a timeout is an error across a border, and a warning through the operator's own gateway, as for the other commands. The last line says "Stored" instead of "Published".

**Test.** `test_a_directive_that_only_a_cut_off_device_has_is_not_published`.
