# `backup` reported readings that it had not copied

**Found by** an independent test of backups on real nodes.

**Symptom.** For a node that runs with `--data-dir`, the documented command copied the unused `data/` of `init`, and exited 0 "with raw readings".

**Fix.** It refuses a directory on which no node has run, and says so if a used one has lost its readings.

**Test.** `test_a_backup_reports_no_readings_that_it_lacks`.
