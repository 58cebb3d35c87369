# A renewal made a revoked key valid

**Found by** an independent test of the operator's tools: `stale_renewal_certifies_revoked_key`.

**Symptom.** A copy of the state directory that reached no node renewed a replaced key, and the old node trained again.

**Cause.** A revocation covers the serial numbers below a limit, and a renewal took a new one from the clock.

**Fix.** A renewal keeps the key's serial number in the low 64 bits, and revocations compare only those. The command
also warns if it reaches no node. Refusing then was rejected: expired certificates must be renewable offline.

**Cost.** 7 bytes per renewed certificate. Nodes of earlier releases take such a serial number for a newer one, so all
must be upgraded first.

**Test.** `test_a_renewal_by_a_stale_copy_leaves_a_key_revoked` in `tests/admin/test_stale_state.py`.
