# The tree of a dead root won the election again and again

**Found by** a simulation of [one log of 400,000 devices](../large-radio-fleets.md#a-roots-death-in-one-log-of-400000-open), and traced by an independent study of failover on radio.

**Symptom.** With 8,000 devices at 50 kbit/s, the next version followed the root's death by 513 to 1,188 s, where a round takes 110 s (simulated at 26106f47). Each device changed its tree up to 54 times.

**Cause.** A child that changed its parent in the dead tree sent its former parent a beacon of that tree. The parent, already in the new tree, took it for a path
reversal, which needed no verification. The dead tree has a term, so each ancestor followed, and the new root resigned. A failed verification also counted as a success, and for any tree.

**Fix.** A device marks a reversal only if the other root has answered it, or the descendant that began the reversal. Any other beacon of a child is verified. A verification
counts only if it succeeded, and only for its tree. See [the rule](../election.md).

**Cost.** None on the wire. A reversal is verified again after each device of release 0.5.0.

**Tests.** `test_no_device_returns_to_the_tree_of_a_dead_root` in `tests/mesh/test_election.py`, and the tests of verifications in `tests/mesh/test_beacons.py`.
