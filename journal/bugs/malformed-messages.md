# A neighbor's malformed message stopped the receiving device

**Found by.** An independent test of the field transport, with the script `malformed_message_stops_relay`. Ten
truncated `JoinRetry` messages kept a relay stopped for 51 s.

**Cause.** The wire schema does not cover the encodings inside byte strings. Their errors arose in the device,
which the host then restarted. A malformed `ProposalPart` raised an exception that the host did not catch at all.

**Fix.** `device/message_checks.py` decodes those strings when a message arrives from another node, and an error
closes that connection. The link goes down too, since it has lost a message. Model deltas and proposal parts need
the device's state, and are discarded there; the node then refuses that peer's next frame, which closes the connection.

Ignoring every exception of a handler was rejected. A handler may have changed half of its state, and votes are
decoded only when they are merged, so the error can arise in a later message of an innocent neighbor.

An update of a built-in model with [the wrong length](wrong-length-update.md) closes the connection too. Other content that decodes and is
false is outside the fault model.

**Cost.** Each such encoding is decoded once more. Messages within a node are not checked.

**Test.** `tests/host/test_malformed_messages.py`.
