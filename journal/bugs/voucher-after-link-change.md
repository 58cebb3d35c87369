# A removed link lost a node's voucher

**Found by** an independent test of the core: `planned_restart_loses_voucher_after_link_change`.

**Symptom.** 2 of 3 nodes had no quorum after a planned restart, if a link or a device was removed meanwhile.

**Cause.** The seal was redeemed only over the link of its deposit, although the holder's whole node knows the nonce.

**Fix.** Without that link, the node asks every neighboring node. Only the holder knows the nonce, so the others refuse.

**Cost.** One request per neighboring node, in that case only.

**Test.** `test_a_seal_is_redeemed_after_the_revocation_of_an_end_of_its_link` in
`tests/simulator/test_planned_restart.py`.
