# Each repair restarted the member table in a whole subtree

**Found by** the simulation of [one radio log of 400,000 devices](../one-radio-log.md).

**Symptom.** The first proposal took 365 s. Three quarters of the devices had it after 135 s, and the others followed in groups, about 70 s apart.

**Cause.** The table has 81 kB, and takes over a minute to pass a device. At 5% churn an hour, a relay fails on a quarter of the paths meanwhile. Its orphans got the proposal whole from their new parents,
after those had all of it, and then sent every part to their subtrees again.

**Fix.** A device keeps its parts, and forwards only new ones. A new child gets the earlier parts at once. A proposal that is cut again has the root's parts, and if they differ, all are sent again.

**Cost.** None on the wire.

**Test.** `test_a_relays_death_repeats_no_part_below_its_orphans` in `tests/rounds/test_proposal_parts.py`.
