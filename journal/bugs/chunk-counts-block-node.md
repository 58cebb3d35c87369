# Counting chunks blocked a node with a long history

**Found by** an independent test of storage (`chunk_count_blocks_node_with_long_history`). With a year of readings at
one a second, a start or one withdrawal blocked the node for over 20 s.

**Cause.** Each scan counts all chunks of its device, to notice a damaged index. A window was read in scans of 3 chunks:
900 scans times 33,000 keys.

**Fix.** Scans triple in size up to 512 chunks, so that window takes about 11. Every scan is still verified.

**Cost.** Up to 2 MB of chunks are read and not decoded.

**Left.** A compaction still takes a scan for each existing chunk that it rewrites.

**Test.** `tests/node/test_chunk_scans.py`.
