# A copy with a renewed certificate was not refused

**Found by** an independent test of the fixes for keys and recovery: `renewed_copy_is_not_refused`.

**Symptom.** If only the second copy of a node had a certificate that release 0.3 had renewed, no duplicate was
reported, and the configured node kept losing its links.

**Cause.** The detector took a higher serial number for [a replacement](replacement-halted-as-duplicate.md), but those
renewals raised it too.

**Fix.** It also requires a different public key.

**Cost.** Each session keeps its peer's certificate, under 1 kB.

**Test.** `test_a_copy_with_a_certificate_that_release_0_3_renewed_is_refused` in `tests/node/test_field_transport.py`.
