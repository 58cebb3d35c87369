# A signed change waited for a dead proposer

**Found by.** An independent test of storage, as a failed setup without a script of its own. With 2 `dtls` nodes and the
minority paused, `fleet set` on the majority had no effect for 90 s. All devices reported `training`.

**Cause.** The paused node held the proposer. Only a proposer reacts to a change, and field links are silent between rounds,
so nobody noticed its absence before the next check-in, up to 15 minutes later.

**Fix.** A device that receives a directive or revocation in a pause probes its parent. The dead root's children then
elect a successor, which starts a round.

**Cost.** One probe and its acknowledgment per device, in each pause that has such a change: about 0.3 kB (computed).

**Test.** `test_a_signed_change_does_not_wait_for_a_root_that_died_in_the_pause` in `tests/mesh/test_contact.py`.
