# A device that had missed one change got the whole member table

**Found by** the simulation of [one radio log of 400,000 devices](../one-radio-log.md).

**Symptom.** The busiest device sent 150 to 245 kB in an interval without a fault.

**Cause.** A neighbor sent a delta only if it had itself held the requester's head. One that was down during that epoch had skipped it, and sent the table of 81 kB, which the requester's subtree then forwarded.
In two simulations with 30% restarts an hour (1,000 and 1,500 devices), 6 of 2,453 transfers were no delta. In all 6, the sender still had an *earlier* epoch.
That such transfers made the busiest device of the large run is inferred from the sizes, and not traced.

**Fix.** From protocol level 2, the sender uses its newest epoch whose table is not newer than the requester's, and sends the labels that differ from that. They include all that the requester lacks,
unless a label has returned to its earlier value. The table's hash shows that, and the requester then asks for all of it.

With a table of 40,000 labels, the transfer has 234 bytes instead of 15,869 (measured).

**Remains.** A blank disk needs the whole table. So does a device whose neighbor has booted with a later table, since earlier epochs are kept in memory only.

**Cost.** One more round trip if a label has returned.

**Tests.** `test_a_neighbor_that_has_skipped_a_devices_head_sends_only_the_changed_labels` and the next one in `tests/simulator/test_head_transfers.py`.
