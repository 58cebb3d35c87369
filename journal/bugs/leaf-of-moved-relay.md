# A device that was off while its relay moved never rejoined

**Found by.** An independent test of the field transport, with the script `leaf_never_finds_moved_relay`. The leaf
dialed the former address for 360 rounds.

**Cause.** Only the end that has the signed change can open the link, and it tried once.

**Fix.** That end tries once per round interval until the neighbor answers, and again whenever the link is down,
since a blank disk loses the change.

**Cost.** See [the contact rule](../neighbor-contact.md).

**Test.** `test_a_link_that_only_one_end_knows_is_tried_until_the_other_starts` in `tests/mesh/test_contact.py`.
