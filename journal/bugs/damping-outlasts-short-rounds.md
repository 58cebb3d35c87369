# A second short cut of a link delayed a rejoin by 4 rounds

**Found by** an independent test of cuts on real nodes.

**Symptom.** With rounds of 5 s, a device whose only link was cut twice for 15 s trained again 23 to 28 s after the heal. P4 allows 3 rounds.

**Cause.** A new fragment searched for 22 s before it used a link that had stalled twice, whatever the round interval. A beacon within that time was retried after another whole 22 s.

**Fix.** The search lasts at most one round interval, and the retry comes at its end. The device now trains 6 s after each of 5 heals (measured).

**Cost.** With a round interval under 22 s, a fragment has less time to find a better link.

**Test.** `test_a_poor_link_that_returns_is_used_only_after_a_search_of_at_most_one_round` in `tests/mesh/test_parent_choice.py`.
