# A late post of a plain HTTP client, or of a proxy, undid a correction

**Found by** a review of [the fix for `NodeClient`](timed-out-post-delivered-later.md). A real node stored 10 of 10 posts whose headers had arrived, and whose body came together with the close of the connection. It now stores none. If the headers were late too, the server already dropped the post.

An independent test of posts during a backfill showed it with `NodeClient` too.

**Cause.** The node stored posts in their order of arrival. A kernel delivers a post after its client has timed out and closed the socket, and a proxy can send one twice.
A post that waited for a compaction could be overtaken inside the node too.

**Fix.** Two checks directly precede the submission of a post.

- Its client must still be connected. The kernel delivers the close with the late data, so this needs nothing of the client.
- Its `Meshfl-Sequence`, if any, must not precede that of a stored correction of its devices (`readings/post_order.py`). A refusal has no effect, so `NodeClient` repeats its post with a higher number,
  and only a request that nobody awaits is lost. Only posts that overlap earlier timestamps store their number, so a regular post writes no further row.

**No fix exists** for a proxy that resends a post without the header on an open connection. The loads 500, 5, 500 are then the same bytes as a correction back to 500, which must apply.

**Rejected.** An idempotency key: the node would have to remember every post, and a caller's own repetition has a new key. One number per node: senders with different clocks would refuse each other.

**Cost.** A client that closes its socket without reading the response no longer gets its post stored. A row of 26 bytes per device that has sent a correction. Concurrent backfills of one device can be repeated.
A post for 2,000 devices took 48 ms (38 to 51) instead of 39 (34 to 49), and a numbered correction of all of them 73 ms instead of 34 (three alternating runs on a 32-core virtual machine).

**Tests.** `tests/node/test_late_posts.py`. Its former expected failure posted the three indistinguishable requests, and now numbers them.

**Later.** [A refused post is admitted at its repetition](overlapping-posts-starve-backfill.md).
