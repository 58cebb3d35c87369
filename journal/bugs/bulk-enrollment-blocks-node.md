# An enrollment of 8,000 devices blocked their node for a minute

**Found by** an independent test of the limits, on real processes.

**Cause.** Each start of a device scanned the whole inbox for the messages of its previous boot. The inbox grew with every new link, and could not
drain during the change.

**Fix.** Only a device that has run before has such messages, so a first start scans nothing.

**Remains.** The node still applies the whole change in one call of its event loop. For 8,000 devices it answers nothing for some seconds, and its
peers reconnect.

**Test.** `test_only_a_restart_scans_the_inbox`.
