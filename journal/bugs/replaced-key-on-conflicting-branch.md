# A conflicting change kept a replaced key in use

**Found by** an independent test of field links: `conflicting_change_keeps_replaced_key_and_forks`.

**Symptom.** A relay on another branch of the signed changes never applied a replacement. Both nodes voted, and the
chain forked.

**Cause.** A node never leaves its branch within a term, and no epoch recorded the replacement.

**Fix.** [An epoch decides the replacement](replaced-key-votes.md), which alone passes the script. The revocation also
[crosses to the other branch](discarded-revocations.md), so a proposer there records it too.

**Cost.** None beyond those of the two fixes.

**Test.** `tests/consensus/test_search.py` and `tests/node/test_branch_revocations.py`.
