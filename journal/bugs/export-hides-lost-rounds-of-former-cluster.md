# An export hid the lost last rounds of a former cluster

Found by an independent test of the later fixes (`export_hides_lost_rounds_of_former_cluster`). It wrote
round 4 of 7 as the newest, and exited 0.

**Cause.** If all nodes responded, it took the newest version that it found for the head.

**Fix.** `/v1/fleet` lists the record's final rounds, and the export compares them.

**Test.** `test_export_reports_the_lost_last_rounds_of_a_former_cluster` in
`tests/operations/test_client_results.py`.
