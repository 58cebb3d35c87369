# After an election on radio, a wave stayed open until its flush

**Found by.** A trace of the pending devices in a failover of 5,000 simulated devices on flapping links. A collect wave awaited one idle device for over 150 s.

**Cause.** A device that enters a tree invites its former parent, and each of its waves awaits that neighbor's beacon. The former parent first verified the tree, and meanwhile entered it by another path.
The verification's reply then counted as one of a repair, and caused no beacon. The link was up, so only a flush ended the wait.

**Fix.** On field links, a device that enters a tree sends its beacon to each neighbor that it has asked for a verification. On stream links, a wave's probe already ends that wait.

**Cost.** One beacon per such neighbor. If the verification is lost and the former parent stays in its own tree, the wave still waits for its flush. See [the failover](../poor-link-tails.md#the-failover-on-flapping-links).

**Test.** `test_a_device_that_enters_a_tree_during_its_verification_answers_the_inviting_child` in `tests/mesh/test_repair.py`.
