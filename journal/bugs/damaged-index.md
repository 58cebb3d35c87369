# A flipped bit in the index silently hid rows

**Found by** independent tests of storage (`flipped_bit_in_large_store_is_undetected`,
`flipped_index_bit_hides_saved_versions`). A device had no readings, and `/v1/versions` lacked 800 of 1,070 versions
with `/readyz` at 200.

**Cause.** Stores over 64 and 16 MB were not verified at the start. SQLite ends a scan at the first index key outside
its range, and only returned rows were checked.

**Fix.** The size limits and `verify-at-start` are gone: every start verifies everything. For damage while the node
runs, each read compares the index entries that bound its result with their rows, and the background scrub goes
through the table, covers both stores and repeats.

**Found on the way.** SQLite 3.40's `integrity_check` skips the list of free pages if the schema's newest table is a
view, as here. A flipped bit in that list passed every verification, and stopped the node at a later write. The check
now runs inside a transaction that creates a table and is rolled back.

**Cost.** The start time grows with the stores; see [the node reference](../../docs/reference/node.md#data-directory). Reading a
device's newest chunk takes 17 to 29 µs instead of 11 to 17 (three alternating runs, 128,000 rows, a busy machine).

**Later.** A damaged cell count or child pointer [still hid rows](hidden-state-rows.md) from a running node.

**Test.** `tests/node/test_flipped_bits.py`.
