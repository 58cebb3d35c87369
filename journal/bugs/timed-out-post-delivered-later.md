# A post that timed out was delivered after its correction

**Found by** an independent test of posts over a link that dropped data segments (`timed_out_post_undoes_correction`). The caller repeated the
post, waited for the acknowledgment, and withdrew the reading. About 5 s later the reading was back.

**Cause.** The client closed the socket with unacknowledged data, and the kernel went on retransmitting it.

**Fix.** `NodeConnection` sets `SO_LINGER` to 0, so closing discards what is unsent. What the node had received by then is ahead of the repetition in its queue.

**Left.** Another client, or a proxy, can still send a post again after its correction. The node cannot tell that from a further correction without a
sequence number, which such a client would have to supply.

**Test.** `test_a_post_that_timed_out_is_not_delivered_later`.

The posts 500, 5, 500 are the same bytes in both cases, and ignoring a repeated body would discard an acknowledged correction back to 500.

**Later.** [The node refuses such posts](late-resend-undoes-correction.md).
