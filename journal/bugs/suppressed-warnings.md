# A node stopped logging refused connections

**Found by** a review of the code, and reproduced on a real node with 128 loopback addresses. There is no script.

**Symptom.** After 100 distinct warnings of its transport, a node logged no other until its restart, not even for a peer's
expired certificate.

**Cause.** The set that suppresses repetitions was bounded, and never cleared.

**Fix.** A full set is cleared for a new warning, at most once in 10 minutes. Evicting the oldest entry instead would let
a flood fill the log.

**Cost.** Up to 100 lines per 10 minutes under a flood.

**Test.** `tests/node/test_transport.py`.
