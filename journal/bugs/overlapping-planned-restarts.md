# Overlapping planned restarts stalled a bare majority

**Found by** an independent test of the core: `overlapping_planned_restarts_stall_bare_majority`.

**Symptom.** One record was proposed about 160 times in 45 s and never decided, although both restarted nodes had a
voucher.

**Cause.** The first node's seal predates that record, so its voucher does not count for it. The proposer had abandoned
the record, but forgot that in its own restart, and a recovered record is never abandoned.

**Fix.** A stopping proposer abandons its undecided record, and the seal carries the abandonment. Writing only completed
abandonments would leave the same stall after a stop in the middle of the proposal.

**Cost.** About 20 bytes per seal.

**Test.** `test_overlapping_clean_restarts_keep_the_quorum_after_a_failed_proposal` in
`tests/simulator/test_planned_restart.py`.
