# Two witnesses with one CRC32

**Found by** an independent test of identifiers: `crc32_collision_breaks_witness_restoration`.

**Symptom.** A blank witness was ready without its versions, or a complete one stayed unready.

**Cause.** Digests named a witness by the CRC32 of its identifier, so one device's state satisfied the offer for the other.

**Fix.** They use 63 bits of its SHA-256. The checksum of the version numbers grew from 16 to 32 bits for the same reason.

**Cost.** A digest has about 28 bytes instead of 18 (computed).

**Test.** `test_a_witness_does_not_answer_for_another_whose_identifier_has_the_same_crc32` in `tests/rounds/test_restoration.py`.

**End.** [Recorded holders](../recorded-holders.md) replaced this mechanism, and lists the tests that replaced its own.
