# A title such as `Export (kW),2025` did not stop the import

Found by an independent test of the import. The values became positive loads, with a note.

**Cause.** Any field before a number was taken for the label of an amount, and a line with a word for a tariff was skipped whole.

**Fix.** An exact export quantity without a word for a total may also precede a year or a meter's number, so it needs a
flag, like the same title without a number. So do the fields before a tariff, and `Channel: B1`.

**Still open.** Without a unit, as in `Export,20481234`, the title is only noted. Refusing such titles was tried and undone: it
rejected load files below `Feed-in: 8.2 ct/kWh` or a creation time. [Known headers](../import-known-headers.md) replaced these rules.

**Test.** `test_an_export_title_before_a_meter_number_needs_a_flag` in `tests/readings/test_import_remarks.py`.
