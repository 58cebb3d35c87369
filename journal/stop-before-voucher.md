# A planned stop before the voucher's arrival stalled a bare majority

**Found by** an independent test of the consensus rules: `stop_before_voucher_stalls_bare_majority`.

**Symptom.** With 3 of 5 nodes running, one was restarted, and stopped again while its voucher was in flight. The third
boot got none, and the fleet had no quorum.

**Cause.** The holder had bound the seal to the second boot, which exited without a new seal.

**Fix.** Such a stop waits for the answer, within the seal's timeout of 3 s, and then seals again.

**Cost.** That stop can take the whole 3 s. If the holder binds the seal, but the answer and the new deposit take
longer, the stop still counts as a crash.

**Test.** `test_a_clean_stop_waits_for_a_voucher_in_flight` in `tests/simulator/test_planned_restart.py`.
