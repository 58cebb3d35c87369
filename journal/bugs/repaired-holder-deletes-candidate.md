# A holder with a repaired store deleted a committed candidate

**Found by** an independent test of storage on real nodes.

**Symptom.** A node with two devices lost power before a commit, and its store needed a repair. When it saw the commit, it deleted the candidate, although its second device was a holder.

**Cause.** It asked only whether the device that had stored the candidate first was a holder. Otherwise it relied on having several stored states, which the repair drops.

**Fix.** The archive knows all devices of its node.

**Test.** `test_a_repaired_store_keeps_the_candidate_of_a_holder_that_did_not_store_it_first`.
