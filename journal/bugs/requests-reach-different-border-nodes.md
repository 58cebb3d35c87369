# A command mixed the chains of two border nodes

**Found by** an independent test of the operator's commands, in a region with two border devices.

**Symptom.** A command reported a conflict although all nodes had prefixes of one chain. `publish --keep fleet` adopted the local branch again, and discarded the fleet's.

**Cause.** Each wave can change the device at which requests cross a border. A command compared the head of one node with the hashes and the changes of another.

**Fix.** Each page names its node and its head's hash. If both differ from those of the first page, the command starts its reads again, up to 10 times, and then fails without a change.

**Left.** `--keep fleet` is refused while the border node itself is on the local branch, since it cannot supply the other;
`test_keep_fleet_works_through_a_border_node_of_the_local_branch` is an expected failure. Nodes of 0.5.0 show only that they lack changes.

**Test.** `test_a_node_that_lacks_the_newest_change_is_no_conflict` and `test_keep_fleet_adopts_no_local_change_from_another_node`.

**Open.** A later run of the finder's script still ended wrongly. `--keep fleet` adopted a change and then exited with 2. Its repetition adopted one more and exited with 0, and the local setting
took effect. The repetition probably treats the branch that it had just adopted as the local one. No fix was tried, and no test shows it.
