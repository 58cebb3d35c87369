# Unanswered fleet listings blocked the download of models

**Found by** an independent test on `dtls`, as a lead, and confirmed with a stubbed mesh. There is no script.

**Symptom.** While listings waited for an absent witness, the download of a model from a connected one waited too.

**Cause.** Both shared four slots for mesh queries, and such a listing holds one for up to 60 s.

**Fix.** Downloads have four slots of their own. Listings can still wait for each other.

**Cost.** A node's clients can cause eight concurrent mesh queries instead of four.

**Test.** `tests/node/test_slow_routes.py`.
