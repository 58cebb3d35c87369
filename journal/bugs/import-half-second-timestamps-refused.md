# Readings at 1 Hz were refused as duplicates

A lead of an independent test of the import. The times 1.51 s and 2.49 s were one timestamp.

**Cause.** [Rounding to seconds](import-truncates-spreadsheet-time-drift.md) preceded the search for
duplicates. Another rounding threshold would only move the collision.

**Fix.** Successive rows of a series that round to one second, but are at least half a second apart,
are averaged. Closer rows, and shuffled ones, still need `--duplicates`.

**Cost.** One more byte of memory per reading while the files are read.

**Test.** `test_readings_at_1_hz_near_the_half_second_are_no_duplicates` in
`tests/readings/test_import_times.py`.
