# A send buffer was unbounded for 60 s

**Found by** a review of the fix for [large models](send-buffer-bursts.md). No script shows it.

**Symptom.** If a stream peer sent keepalives but did not read, the node kept all output of the next 60 s in memory.

**Cause.** That fix replaced the limit on the buffer's size with a limit on the time above it.

**Fix.** The connection also closes at once at 16 times the limit. That is 1 GiB, or a full frame on each of 64 device links.

Backpressure was rejected on paper: two nodes that each stop reading until their own buffer drains would deadlock.

**Cost.** A larger burst to one healthy peer closes the connection too.

**Test.** `tests/node/test_send_buffer.py`.
