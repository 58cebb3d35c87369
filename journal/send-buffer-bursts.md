# Large models closed healthy stream links

**Found by.** An independent test of the mesh, with `large_rate`: 200 devices on 5 nodes, 24 groups and a 2 MB model.
A link went down with "the send buffer exceeded 67108864 bytes", once per run at both 2 and 0.3 Gbit/s, before the
first model. The fleet then trained.

**Cause.** The limit applied to each write. Many device links share one connection, and a wave can send over 64 MiB on
them before the peer has had the time to read.

**Fix.** The connection closes only if its buffer stays over the limit for 60 s. A silent peer times out sooner, as before.

**Cost.** A peer that sends keepalives but does not read holds up to 60 s of further output in memory.

**Test.** `tests/node/test_send_buffer.py`.
