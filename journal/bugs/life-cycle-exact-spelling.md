# `revoke`, `replace` and `link` needed the exact spelling

**Found by** a lead of an independent test of the operator's tools, which had no script.

**Symptom.** They refused a spelling that `enroll` and `import` take as the same identifier.

**Cause.** `FleetIndex.find_device` compared the texts exactly.

**Fix.** It accepts an equivalent spelling if the fleet has only ever had one. Release 0.3.0 could enroll two, and a
repeated revocation of one must not revoke the other, so revoked identifiers count too.

**Cost.** An inexact spelling decodes all specs and changes once.

**Test.** `tests/admin/test_identifier_spellings.py`.
