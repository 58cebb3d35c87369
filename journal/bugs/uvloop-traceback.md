# A lost TLS connection logged a traceback

**Found by** the rolling upgrade test on oversubscribed cores, in which a node refuses its peers again and again.

**Cause.** After a read, uvloop flushes pending TLS records without checking that the TCP transport is still open. It raises `RuntimeError`, and logs
that as a fatal error, whereas it ignores an `OSError` at the same point. The connection ends either way.

**Fix.** The node's exception handler drops exactly that error. 8,300 connections against a bare uvloop server did not reproduce the race, so the test passes
the logged error to the handler.

**Later.** A whole test run on oversubscribed cores logged `Future exception was never retrieved`, with a `ConnectionResetError` of uvloop's handshake, just after a peer had stopped. The handler drops that too.
That a cancelled dial left the future unread is inferred.

**Test.** `tests/node/test_loop_errors.py`.
