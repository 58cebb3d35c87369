# Balanced phases were refused as totals

Suspected by an independent test of the import. The channels `Import Phase1` to `Import Phase3` needed a
flag, although the manual says that phases are added.

**Cause.** Only `Phase 1`, with a space, counted as a part. Any other channel that covers another's load
may be a total.

**Fix.** A phase or tariff may have its number attached.

**Test.** `test_equal_numbered_parts_are_no_totals` in `tests/readings/test_import_evidence.py`.
