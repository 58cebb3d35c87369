# A command reported no majority during a failover

**Found by** an independent test of [the census per command](distant-cut-claims-majority.md), in 2 of about 20 deaths of an idle `dtls` proposer. About half of the other commands took 31 s.

**Cause** (from reading the code). The command's query starts the failover. `MajorityCheck.poll_result` returns False as soon as the gateway is an orphan, and accepts a new root's first census, which counts only its subtree.

**Open.** No fix was tried. The warning errs on the safe side, and the change is stored. A fix must wait for the tree to settle, which would delay every true warning.

**Test.** `test_a_failover_during_the_census_is_no_missing_majority` is an expected failure.
