# Blank members waited for a version after a disk replacement

Found by a rerun of `restored_node_stays_unready_until_next_round` on a loaded machine. In 6 of 8 runs, a cluster with 4 of
its 5 members on the blank disk reported "too few updates", and those members served nothing for the 70 s observed.

**Cause** (from the code). The root lacked the head's model, so the blank members could not train from it. The fifth member
sent that model with its update, but nothing started another round before the interval of 15 minutes.

**Fix.** If such a round has too few updates, the root caches the model and starts one more epoch. All 8 runs then passed.

**Cost.** One early round.

**Test.** `test_a_round_is_repeated_once_if_too_few_members_had_the_heads_model` in `tests/rounds/test_head_recovery.py`.
