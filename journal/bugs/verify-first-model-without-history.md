# `verify` failed a documented pause before a first model

**Found by** an independent check of the promises (`verify_fails_new_horizon_without_histories`).

**Symptom.** `stalled_cluster` for a new horizon's chain, of whose 5 voting members only 2 had readings.

**Cause.** The rule counted voters. Such a cluster normally commits its model again, but a new chain has none.

**Fix.** The proposer's history records how many members lack history. Before a cluster's first model, the rule needs a
majority of the others.

**Cost.** The checker trusts that count. Earlier histories lack it, and are judged as before.

**Later.** [The members' own events](verify-omits-note-for-excused-stall.md) replaced that count.

**Test.** `test_members_without_history_excuse_only_a_missing_first_model`.
