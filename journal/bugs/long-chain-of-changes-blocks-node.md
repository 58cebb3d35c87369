# A node that had missed many signed changes applied them in one call

**Found by** a trace of the event loop after a cut: 60 changes blocked a node of 4,000 devices for 0.3 s. A year of hourly changes would take 45 s (computed).

**Cause.** On a stream, one chunk held as many changes as fit into a frame, and each change notifies every device of the node.

**Fix.** A chunk has at most 16 changes. A datagram never held more.

**Cost.** A round trip per 16 changes. The total time to catch up is the same, and the link comes up only afterwards.

**Test.** `test_one_message_on_a_stream_brings_few_changes_of_a_long_chain`.
