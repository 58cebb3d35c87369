# Failing links sustained the radio queue that made them fail

**Found by.** `verification/fault_campaign.py --radio --seed 258`, just after [the contact rule](../neighbor-contact.md)
was added. A device with 59 neighbors on `wisun-50` stayed without a quorum for 10 simulated hours.

**Cause.** Its radio's queue exceeded the 10 s after which a link fails. The late packets brought each link up
again, both ends sent a beacon, and its retries and dials kept the queue at 25 s. No acknowledgment arrived in time
to raise a timeout. The contact rule made this reachable, since a device now has many links in use.

**Fix.** The late acknowledgment of an abandoned packet sets the round trip, up to 12 s. It proves delay rather
than loss, so a dead link is detected as fast as before.

**Cost.** After such a queue, the link detects a failure more slowly until new round trips have lowered its
estimate.

**Test.** `tests/mesh/test_congestion.py`.
