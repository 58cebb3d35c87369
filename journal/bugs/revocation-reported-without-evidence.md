# A revocation was reported as committed by a node that never had it

**Found by** an independent test of the operator's commands. Through a gateway, `device revoke` printed "An epoch has committed the revocation" while
the device kept voting, and `ca rotate` exited 0 while a region's majority still trusted the old key.

**Cause.** Each request across a border may reach another node. Any 200 counted as delivery, also from a border device that was cut off, or that had
dropped a change whose parent it lacked. Any newer epoch without revoked voters counted as the commit, which is true of every node that knows no
revocation.

**Fix.** Evidence comes from one response. A receipt must cover all changes, and says whether its node reaches a majority. The commit needs the chain
hash and the epoch in one page. See [the decision](../command-evidence.md).

**Cost.** A command for a far region of which at most half runs takes 10 attempts, and exits with 2.

**Test.** `test_a_receipt_from_a_border_device_that_is_cut_off_is_no_success`, `test_only_a_node_that_has_the_revocation_confirms_its_epoch`,
`test_a_node_that_drops_a_change_gives_no_receipt`, `test_the_old_key_is_not_retired_through_a_node_that_is_cut_off`.
