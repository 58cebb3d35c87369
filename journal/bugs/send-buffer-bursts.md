# Large models closed healthy stream links

**Found by.** An independent test of the mesh, with `large_rate`: 200 devices on 5 nodes, 24 groups and a 2 MB model.
A link went down with "the send buffer exceeded 67108864 bytes": once in a run at 2 Gbit/s, and 5 times at
0.3 Gbit/s on an overloaded machine, where clusters also paused.

**Cause.** The limit applied to each write. Many device links share one connection, and a wave can send over 64 MiB on
them before the peer has had the time to read.

**Fix.** The connection closes only if its buffer stays over the limit for 60 s. A silent peer times out sooner, as before.
The run at 0.3 Gbit/s then had no such closure. Some clusters still missed up to 2 of 14 rounds on that machine, which was not traced.

**Cost.** A peer that sends keepalives but does not read holds more output in memory, up to [a second limit](unbounded-send-buffer.md).

**Test.** `tests/node/test_send_buffer.py`.
