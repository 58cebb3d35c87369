# Firmware versions became channels

A lead of an independent test of the import. After an update from 1.4.2 to 2.5.0, loads were negated.

**Cause.** Versions look like OBIS codes.

**Fix.** A column named as versions has no direction. Under an unknown header, codes other than those of
energy are refused.

**Cost.** Such a column needs `--channel-column` or `--ignore-column`.

**Test.** `test_an_import_is_correct_or_names_the_flag` in `tests/readings/test_import_ground_truth.py`.
