# Release 0.5.0 rejected the votes of an interrupted generation

**Found by** an independent test of a rolling upgrade on real `dtls` nodes.

**Symptom.** A blackout interrupted the start of a generation in a fleet with both releases. The old nodes logged "malformed vote set" in every attempt, and the region never resumed.

**Cause.** A voter that holds a generation's first record [marks its vote](../destroyed-devices.md#a-record-that-the-fleet-has-passed), with a value that 0.5.0 refuses. That was added without a level.
A new proposer would also have taken an old node's unmarked vote for one without such a record, and could have replaced a decided generation.

**Fix.** Both the mark and the replacement need level 2. At level 1 the record is recovered, as in 0.5.0, and [a quorum's stored statement](undecided-generation-resets-training.md) keeps it from becoming stale.

**Test.** `test_at_level_1_no_vote_marks_a_generation`.

**Cost.** None.

**Left.** At level 1, the record could still [undo later training](stale-generation-at-level-1.md).
