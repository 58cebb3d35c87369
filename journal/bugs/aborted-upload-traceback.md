# An aborted upload logged a traceback

Seen by an independent test of storage, with TLS clients.

**Cause.** aiohttp raises `RuntimeError` if the connection closes before the handler reads.

**Fix.** That counts as an incomplete body.

**Test.** `tests/node/test_aborted_bodies.py`.
