# Blank devices stayed unready for a last round that was never certified

**Found by** a review of the cost of [an earlier fix](ended-head-lost.md). It has no script.

**Symptom.** A certification was interrupted, and the next epoch ended the cluster, by a merge or a new `horizon`. While any voter was
absent, no blank device became ready again.

**Cause.** Only a validation certifies a head again, and an epoch that changes the partition has none. No node reported the
round, so it might have been on the absent voter.

**Fix.** The proposer defers the end of a cluster whose head no node reports. The ordinary epoch in its place certifies that head.

**Cost.** Such a repartition or change of settings is up to 3 epochs late, and a survey is repeated.

**Still open.** A round that no disk holds blocks blank devices until all voters answer one wave. That takes the loss of all its
witnesses, or an uncertified head whose cluster has under 3 connected members in those epochs.

**Failed attempt.** The root added up the voters of consecutive waves with the same missing rounds. The expected failure then passed,
but a last copy was declared lost. A blank witness answered, fetched the round from a returning holder before the next collect wave, and
crashed. That holder then answered from a blank disk. In 2 of 6 simulated schedules, on `lan` and `wisun-150`, all running nodes were ready
while the only copy was on the stopped one, which allows its replacement. Without the change, the other two witnesses stayed unready there.

**Tests.** `test_a_head_is_certified_before_a_new_horizon_ends_it` and `..._a_merge_ends_it` in `tests/rounds/test_head_coverage.py`.
`test_a_round_counts_as_lost_once_each_voter_has_answered` is an expected failure.

**End.** [Recorded holders](../recorded-holders.md) replaced this mechanism, and lists the tests that replaced its own.
