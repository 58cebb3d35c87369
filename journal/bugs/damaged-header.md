# A flipped bit in the header blocked all writes

**Found by** an independent test of storage (`flipped_header_bit_blocks_writes`). A node on a healthy disk answered
"the disk is full or failing" through every restart.

**Cause.** SQLite opens a file whose write version exceeds 2 read-only, and that error counted as the disk's.

**Fix.** Such a header counts as corruption. Verification also compares all columns of the schema now.

**Test.** `tests/node/test_flipped_bits.py` flips a bit in each byte of the header, and then requires all rows and a
successful write.
