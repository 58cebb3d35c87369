# Over 16 clean restarts without the holder's answer lost the voucher

**Found by** a review of [an earlier fix](stop-before-voucher.md), and reproduced in the simulator.

**Symptom.** The holder bound the seal to a boot whose voucher was lost, and received no request of the next 16 or more boots.
The boot after those was refused, so a bare majority stalled. The node counted as crashed, never as a copy.

**Cause.** The seal kept the newest 16 unvouched nonces, and so evicted the one that the holder knew.

**Fix.** The seal keeps all. A request still carries 16; after a refusal, the node sends the 16 before those. The holder's rule is
unchanged. A boot that crashes adds no nonce, since it may have used the voucher.

**Cost.** 9 bytes of seal per such stop, and at most one round trip per 16 stops.

**Test.** `test_a_long_restart_loop_keeps_only_an_unused_voucher` in `tests/simulator/test_planned_restart.py`.
