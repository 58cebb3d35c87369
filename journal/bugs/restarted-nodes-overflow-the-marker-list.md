# Devices waited 4 and 5 rounds after 125 machines returned

**Found by** a [run on 500 machines](../many-machines.md#500-machines-with-power-loss-and-blank-disks) at 86f8b202. A quarter of the machines had lost power. Right after their return, `verify` reported
`no_version` (P4) for 11 devices that churn had restarted elsewhere. On the returned machines, most devices of some nodes voted unconfirmed in 3 or 4 consecutive epochs, and a few in 5.
No other fault of that run gave a wait of over 3.

**Cause.** A reply to a marker request needs hundreds of relays to survive, and the tree was changing. The [list of overdue nonces](../routed-marker-lists.md) covers such losses, but holds 4,096.
The 100,000 returned devices were all overdue at once, each with a nonce of its own. So the list covered 4% of them, and displaced the devices that had waited longest.
This is inferred from the histories, which do not record lists; the test below shows the same mechanism.

**Fix.** On stream links, the devices that start with their node share one listed nonce. That is safe, because all of them have started before any message leaves: a marker that follows the nonce
follows each of their boots. A device that restarts alone draws its own. A relay now routes a listed nonce to every neighbor that sent it, and not only to the last. The wire format is unchanged.

**Result**, measured on 500 machines, of which every ninth was counted. After three such faults, no device voted unconfirmed in a third epoch. With the former code on the same machines, 190 did after one.

**The same mistake elsewhere.** Nodes with one device cannot share a nonce, so over 4,096 of them that restart together still depend on their replies. That needs back-to-back rounds to matter, and is [still open](one-device-nodes-overflow-the-marker-list.md).

**Cost.** None measured. Lists are shorter.

**Test.** `test_restarted_nodes_with_more_devices_than_a_list_has_nonces_are_confirmed`, in `tests/mesh/test_lost_markers.py`.
