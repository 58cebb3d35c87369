# A damaged cell count hid readings from a running node

**Found by** an independent test of storage (`flipped_cell_count_hides_readings_while_running`). After one flipped bit in
an index leaf, 21 of 100 devices answered "too few readings", and the node kept running.

**Cause.** A read verified the index entries that it found, but could not notice missing ones.

**Fix.** Chunks are never deleted. The store counts each device's chunks at the start and after each write, and a scan
fails as corrupt if the index lists fewer. The node then exits 4, and the next start repairs the store.

**Rejected.** Counting all index entries at each read, which takes time in proportion to the store.

**Tried.** The count per device alone. A wrong child pointer can mislead a backward scan but not a forward count, so the
rows of a scan are counted too.

**Cost.** One number per device in memory, two more queries per scan, and one per commit of chunks.
Reading a chunk takes 78 µs instead of 28 (medians of 300, one run, 36 chunks per device).

**Later.** [Counts by key range](hidden-state-rows.md) replaced these, and cover `state.sqlite` too.

**Test.** `tests/node/test_chunk_counts.py` flips bits in each index page's cell count and rightmost child pointer.
