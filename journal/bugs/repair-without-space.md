# A repair on a nearly full disk discarded intact rows

**Found by** an independent test of storage (`repair_on_nearly_full_disk_loses_readings`). The node logged "kept 362
rows", and 24 of 40 devices lost their readings. The same test suspected that each failed repair leaves a copy.

**Cause.** Closing a SQLite connection ignores a failed checkpoint, and the new store was renamed without its log.
The copy of the original was made first, and never removed.

**Fix.** The new store is written in a staging directory, reopened, verified and compared row by row. Only then are
the originals hard-linked there, and one rename commits the repair. A failure or the next start removes the
staging directory. Salvage reads pages in place, so the repair needs the store's size once instead of three times,
and holds no readings in memory.

**Test.** `tests/node/test_store_crashes.py` repairs at every level of free space in steps of 2 kB, and crashes before
every write, link, rename and deletion.
