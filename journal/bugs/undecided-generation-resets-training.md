# A generation that only its proposer had accepted reset later training

**Found by** an independent test on real nodes, and a review of `consensus/generations.py`.

**Symptom.** A blackout followed `recover --destroyed`, when only the proposer's node had stored the statement and the first record. The others resumed and trained 10 rounds.
When that node returned, each cluster started again from its model before the pause.

**Cause.** One node's statement sufficed to create the record. An acceptor cannot forget it, since one old disk may hide its decision. The proposer
[replaces it](../destroyed-devices.md#a-record-that-the-fleet-has-passed) only if the other voters are a quorum by themselves.

**Fix.** The collect wave names the generation's floor, which follows from the statement and the number of revocations. A voter applies the request only once its own signed changes give
that floor, and its vote follows a write after them. This only delays or removes votes, so it cannot weaken safety. Every later quorum then has the statement, and starts a generation itself.

The holder of the first record then learns that other generation. It used to keep its own if that had drawn the higher number and the roster had changed since. It now forgets it if both have the
same floor. That is as safe as the opposite draw, after which it has always forgotten it.

| Option | Verdict |
|---|---|
| A voter without the statement abstains at once | Not built. On radio the wave overtakes the statement, and the next attempt could be an interval later |
| A voter that has more than the proposer waits too | Not built. A relay of release 0.5.0 drops the field, which would stop the fleet |
| Numbers that rise with the ballot | Not built. Old disks forget ballots too, so two generations would often draw the same number |

**Tests.** `test_no_first_record_exists_while_only_the_proposers_node_has_the_statement`, `test_only_further_revocations_let_a_generation_outlast_another`, and the scope `stored_statement`,
which has the violation without its rule.

**Cost.** One byte in each collect request, and one write per device before a generation. With 2,000 radio devices, all survivors served after 44 instead of 42 s
(`python -m benchmarks.radio.storm_recovery --seed 0`, simulated once).

**Not covered,** by reading. The next quorum can still lack the statement if its voters are of release 0.5.0 or behind such a relay, if nearly all boot older disks, or if the
resolution of a conflict between signed changes discards it. The record is then replaced at level 2, unless the quorum needs its holder.
