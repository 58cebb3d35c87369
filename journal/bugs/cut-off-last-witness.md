# A cut-off last witness

**Found by** an independent test of the witness fixes: `cut_off_last_witness_is_ready`.

**Symptom.** One witness was cut off and the other two were revoked. All nodes were ready, and replacing its disk lost the versions.

**Cause.** Only a holder that had received the revocation became unready.

**Fix.** After a revocation, the proposer's node is unready until a collect wave without revoked voters accounts for every round.
Making every holder without a quorum unready would take all partitioned nodes out of service, although they still forecast.

**Failed attempt.** Only a new route started the next comparison, so after a short cut the node stayed unready for a round interval.
The returning holder's poll now starts it too.

**Cost.** That node is unready for the round that follows a revocation. A new proposer does not know that a revocation is old, so in a fleet
with any revocation its node is also unready while all holders of some round are absent.

**Test.** `test_a_node_is_unready_while_the_last_unrevoked_witness_is_cut_off` in `tests/rounds/test_replica_replacement.py`.

**End.** [Recorded holders](../recorded-holders.md) replaced this mechanism, and lists the tests that replaced its own.
