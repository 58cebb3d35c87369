# A repaired store revived the versions of a lost fork

**Found by** an independent test of storage on real nodes.

**Symptom.** A halted node whose store was repaired rejoined by itself, and `export` gave two versions for each round of the fork.

**Cause.** The repair kept the versions and dropped the states, which alone told their chain. The same happened to a node that had not yet heard of the fork.

**Fix.** The repair keeps the record of the newest intact head. When the node rejoins a conflicting chain, it deletes the versions and candidates after the common ancestor,
as `recover --rejoin` does. Until then it hides those of a fork that it knew of. The corrupt original still has them. If no state row is intact, the chain is unknown and all versions stay.

**Tests.** `tests/archive/test_salvaged_head.py`.
