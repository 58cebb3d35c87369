# `report` showed a stall if a node outlived `up`

**Found by** an independent test of the operator's tools.

**Symptom.** Two nodes that were started by hand ran for 22 s after `up` had stopped the others. `meshfl report` gave 72
unfinished rounds, which also entered the round percentiles. The report of `up` had none.

**Cause.** `report` took the last entry of any history for the end of the run.

**Fix.** `up` records in last-up.json when it stopped its nodes, and `collect` copies that time into the archive. Rounds
are overdue only up to that time, unless a node boots later or the remaining nodes complete further rounds.

**Rejected.** Ending the run once a majority has written Stop entries. That would hide a real stall after the operator
stops those nodes during a run.

**Cost.** One synced write at the end of `up`, and an optional field in archives.

**Test.** The last two tests of tests/launcher/test_external_nodes.py, and
`test_unfinished_rounds_count_until_the_end_of_up`.
