# Reports scored readings that devices had trained on

**Found by.** An independent test of the operator's tools, with the scripts `report_scores_trained_readings` and
`resumed_report_scores_replayed_readings`.

**Symptom.** `report` gave a held-out error for nodes that ran with `--train-fraction 1`. A resumed `up` scored the
eight days that an earlier `--replay` had revealed.

**Cause.** The held-out range came from node.toml, last-up.json and the options of the present command, and not from
what the nodes saw.

**Fix.** Each node records its visible range in its history, at its start and after each replayed round. The report
holds out only what lies beyond all recorded ranges. A resumed `up` reads those of earlier runs.

**Rejected.** Storing the range in last-up.json at the end of a run. It misses a killed launcher, whose nodes go on, and
nodes that were started by hand.

**Cost.** One history line per start and per replayed round. A resumed `up` with a held-out range scans the earlier
histories once. Histories of 0.3.0 lack the record.

**Test.** tests/launcher/test_trained_range.py.
