# Two kinds of load stayed mixed when one got its history later

**Found by** an independent test of forecasts (`staged_histories_leave_kinds_mixed`).

**Symptom.** With 7 feeders and one office, the first partition split the feeders. Five further offices then joined the mixed
cluster, and nothing changed until the next day.

**Causes.** The single office raised the fleet's radius to that of a continuum. A cut needs 4 devices on each side, so it went
through the feeders. And the rule that surveys a fleet that has grown by 5% counted present devices, although the later
offices had been present without a signature. They were no outliers, since the first office was a landmark.

**Fix.** Fragments add to the radius only if together they could be one side of a cut. Devices without a signature are counted
in each collect wave, and growth is measured in signatures.

**Cost.** A few bytes in the answers above a device without a signature.

**Tests.** `tests/clustering/test_uniform_fleets.py`, and `test_first_signatures_start_a_survey_although_they_are_no_outliers` in
`tests/simulator/test_small_clusters.py`.

**A related report.** In release 0.3.0, 24 devices of two kinds once formed one cluster when their histories were posted in turn. With
this fix, that did not repeat in 3 runs on real nodes, nor in 84 sequences of `plan_partition` over all pairs of 8 kinds.
`test_two_kinds_whose_signatures_arrive_in_turn_get_two_clusters` covers it.
