# The children of a restarted relay missed every early round

**Found by.** An independent test of the field transport, with the script `child_of_restarted_relay_misses_rounds`.
A connected leaf stayed 6 rounds behind, and reported `training`.

**Cause.** A child sends nothing until the check-in before the announced round. The restarted relay had forgotten
it, and a root with a quorum searched for nobody. A relay that stayed dead had the same effect.

**Fix.** A restarted device contacts all neighbors. A census after an early round lists the absent devices. A
device that learns of a missed wave sends `MissedWave` up its path, since only the top of its subtree can repair
it.

**Cost.** See [the contact rule](../neighbor-contact.md).

**Test.** `test_the_child_of_a_crashed_relay_is_back_before_the_next_round` and
`test_a_subtree_whose_relay_stays_dead_follows_early_rounds` in `tests/mesh/test_contact.py`.
