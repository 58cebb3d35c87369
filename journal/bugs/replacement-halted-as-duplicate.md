# The new node of a replacement halted as a duplicate

**Found by** an independent test of field links: `replacement_halts_as_duplicate`.

**Symptom.** With the old process still running, the new node reported `halted: duplicate`, and its revocation reached
nobody.

**Cause.** A neighbor compared the two sessions before it had downloaded the change, and preferred the one that it had
dialed.

**Fix.** The detector never refuses the key with the higher serial number. The download then finishes, and the
revocation stops the old node.

**Cost.** None, since the detector also [compares the public keys](renewed-copy-not-refused.md).

**Test.** `test_the_node_of_a_replacement_is_not_refused_for_the_dialed_old_one` in
`tests/node/test_field_transport.py`.
