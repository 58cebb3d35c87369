# Corrected identifiers ended a cluster with an uncertified head

**Found by** a review of [the deferral](ended-head-uncertified.md). It has no script, and was reproduced in the simulator.

**Symptom.** After a repartition, a blank device stayed unready for as long as any voter was absent.

**Cause.** The proposer applied the deferral only to the planned partition. `correct_identifiers` can end a cluster that the plan kept.

**Fix.** It also applies it to the counted partition, and then repeats the epoch. A deferral holds for every attempt at its epoch, so the repetition is an ordinary round.

**Cost.** Each such deferral, of at most 3, discards a collect wave and two choice waves.

**Tests.** `test_corrected_identifiers_defer_the_end_of_an_uncertified_head` and `test_a_new_horizon_applies_after_the_deferral_limit`
in `tests/rounds/test_head_coverage.py`. Both also exhaust the deferral.
