# `up` took enrolled nodes that were started by hand for absent

**Found by** a lead of an independent test of the operator's tools, which had no script.

**Symptom.** With 5 such nodes beside 5 initial ones, `--rounds` never ended and the report had 60 unfinished rounds, or
`up` exited 2 for insufficient history. With one, `device_count` was too low.

**Cause.** Their devices counted in the roster's size, but not as members, because `up` reads no history of theirs.

**Fix.** A voter that no history names is a member, and does not count against the majority. A round still completes
only once the observed devices serve it.   Reading the new nodes' histories was rejected: the printed start command
writes none, and `up` would not see their crashes.

**Cost.** Those devices are in no figure but `device_count` and `clusters`.

**Test.** `test_enrolled_voters_without_a_history_are_members_and_delay_no_round` in `tests/report/test_observer.py`.
