# `verify` reported a `final_lag` for a revoked device

**Found by** the fault campaign, seed 422. It also fails at 553be97d.

**Symptom.** "device index 13 ends at round 31 of c1, over 3 rounds behind". The fleet was correct. A statement had revoked the device while it ran behind a cut, and it stopped
as soon as it received the statement, 9 microseconds after the cut had healed. The restored backups in the same schedule played no part.

**Cause.** `check_recovery` required every device that ran after `faults_end_time` to catch up, even one that had left the roster. Other seeds passed only because their idle nodes
stopped at exactly `faults_end_time`; this node was handling a message. `meshfl verify --faults-end-time` had the same false alarm for any device that is revoked during a cut, and so had `not_serving`.

**Fix.** Both rules skip a device that was in a decided roster, is not in the last one, and stopped before the last record was proposed. A removed device that runs until the end is still reported, as is
a stopped voter.

**Tests.** `test_a_removed_device_may_lag_only_if_it_stops_during_the_run`, `test_a_removed_device_that_restarts_needs_no_version_if_it_stops`, and the seed in `failed_seeds.txt`.

**Cost.** One union over the distinct rosters.
