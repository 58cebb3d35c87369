# A planned stop before the voucher's arrival stalled a bare majority

**Found by** an independent test of the consensus rules: `stop_before_voucher_stalls_bare_majority`.

**Symptom.** With 3 of 5 nodes running, one was restarted, and stopped again while its voucher was in flight. The third
boot got none, and the fleet had no quorum.

**Cause.** The holder had bound the seal to the second boot, which exited without a new seal.

**Fix.** Such a boot ignores any later answer, and adds its nonce to the seal on its disk. The holder moves the binding from a
listed boot to the one that asks. A listed boot cast no vouched vote, so still only one boot uses the voucher.

**Failed attempt.** The stop first waited for the answer and sealed again. If both took over 3 s, the voucher was lost.

**Cost.** 9 bytes of seal per such stop, and of request for [16 at a time](restart-loop-loses-voucher.md).

**Test.** `test_a_clean_stop_keeps_a_voucher_in_flight` and `test_only_clean_stops_keep_a_voucher_that_never_arrives` in
`tests/simulator/test_planned_restart.py`. The search's scope `lost_voucher` has no violation.
