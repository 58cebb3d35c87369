# A cluster stayed paused after its full disks were freed

**Found by** an independent test of disk faults, as a lead. It has no script.

**Symptom.** With 900 s rounds, `too few witnesses`, `too few members` or `no quorum` outlasted the fault by up to
106 s on simulated stream links, and 894 s on radio.

**Cause.** Only devices that join the tree wake the root. One whose disk recovers has never left it.

**Fix.** When a disk recovers, its devices [ask for an early round](readiness-after-crash.md) while they are unconfirmed or their cluster is paused. They
go on checking for 5 epochs, since the pause may be decided just after the recovery. On radio, the wait is now at most 70 s.

**Cost.** Up to 5 early rounds after a recovery, if the cluster is paused for another reason. A disk that fails again in the requested round
doubles the delay, up to 128 s on stream links.

**Tests.** `test_a_paused_cluster_resumes_soon_after_a_full_disk_is_freed` and
`test_a_disk_that_fails_in_each_round_does_not_run_rounds_back_to_back` in `tests/rounds/test_early_rounds.py`.
