# A change that spread was called undelivered

**Found by** an independent test, as a lead without a script.

**Symptom.** Through a node with a full disk, `fleet set` said that the change had reached no node, and it took effect.

**Cause.** Such a node applies and forwards a change, but answers 503, since it cannot store it.

**Fix.** If a node was reached but none confirmed, the commands say that the change may take effect. The exit codes are
unchanged.

**Cost.** None.

**Test.** `test_a_change_through_a_full_disk_is_not_called_undelivered`.
