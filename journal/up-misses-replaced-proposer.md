# `up --rounds` does not end after the proposer's node is replaced (open)

**Found by** a lead of an independent test of the operator's tools, which had no script.

**Symptom.** After `device replace` of the proposer's node and a start of the new directory by hand, that node was the
proposer again, and `--rounds 60` still ran at round 92. After the replacement of 3 of 5 nodes, `up` exited 2.

**Cause.** Only the proposer's history records decisions and saves, and `up` reads only the histories of the nodes that
it started.

**Open.** No fix was implemented. The printed start command writes no history, so `up` would have to start new node
directories itself, or ask the nodes for saved versions. Stopping `up` and the new node, and running `up` again, avoids
the bug.

**Test.** `test_rounds_end_after_the_replacement_of_half_the_nodes` in `tests/launcher/test_fleet_changes.py`, an expected
failure, shows the exit. The hang was seen once; it depends on the election, and a test of it did not reproduce it.
