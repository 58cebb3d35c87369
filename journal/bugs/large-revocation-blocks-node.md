# A large revocation blocked its node

**Found by** a measurement after [the fix for large enrollments](bulk-enrollment-blocks-node.md): 0.11 ms per device of the node, and so over 1 s from about 9,000.

**Cause.** A revocation was one step, so that no epoch sees a part of it. Most of that step's time stops the devices and removes their links, which needs no atomicity.

**Fix.** The node first removes its revoked devices in slices, which others cannot tell from crashes. One last step then revokes all votes.

**Result.** While a real node of 30,000 devices revoked 12,000, the slowest `/healthz` took 0.21 s instead of 1.51 s (one run each, on a busy machine).

**Cost.** An epoch in between counts those devices as absent. A change of the term still applies all revocations in one step.

**Test.** `tests/node/test_large_revocation.py`.
