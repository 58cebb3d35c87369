# Frequent revocations kept witness polls from finishing

**Found by.** A simulation of `feeders` with 20,000 devices and seed 3, which did not end in 53 minutes. No script shows
it. After round 2, the simulator became three times as slow, and a validation wave took 167 s instead of 10. A profile
had a third of the time in archive searches.

**Cause.** Once a witness was revoked, every later revocation of any device restarted each custodian's polls, and
discarded the reply that was on its way. With a revocation every 11 s and paths of hundreds of hops, the polls never ended. Each
also restarted the restoration of the successors that it named, and all of them crossed the root's radio.

**Fix.** Running polls go on unless a further witness may be revoked. A reply is judged by the revocations at its
arrival, so it stays valid.

| `feeders`, 1,500 devices on 30 nodes, a revocation every 10 s; 150 s of one run | Before | After |
|---|---|---|
| Polls | 1,349 | 201 |
| Replies used; discarded | 19; 912 | 93; 48 |

**Cost.** None.

**Test.** `rounds/test_frequent_revocations.py`, which went with [that mechanism](../recorded-holders.md).

**End.** [Recorded holders](../recorded-holders.md) replaced this mechanism, and lists the tests that replaced its own.
