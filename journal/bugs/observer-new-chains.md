# Rounds of new chains counted as a stall

**Found by.** An independent test of the operator's tools, with the script `report_invents_stall_after_recover`.

**Symptom.** After 50 rounds and `recover`, the report called the next 30 rounds unfinished. `up` counted no round after
a change of the horizon or the model. Reading the code showed the same after a repartition.

**Cause.** A new chain begins at round 1, and the observer waited for round 51.

**Fix.** The count begins again when a decided epoch puts over 1% of the roster, the share that a round need not wait
for, into new clusters. Earlier versions then count as no round.

**Rejected.** Checking only the epoch that creates a cluster. With 2,000 drifting devices, a cluster began under 1% and
grew by moves, and the report's p99 was 12.7 s against a median of 2 s.
Adding an offset to new chains. A resumed run cannot know it, and `--rounds R` would no longer mean that
devices serve round R.

**Cost.** A report's `rounds` can repeat a number.

**Test.** `test_rounds_follow_new_chains` in tests/report/test_observer.py, and tests/launcher/test_fleet_changes.py.
