# One damaged sector detached a device's readings

**Found by** an independent test of storage (`damaged_owner_page_detaches_readings`). After one zeroed sector, a device
that had been enrolled twice answered 503, although its 60 days of readings were intact.

**Cause.** Both copies of the row that binds a slot to an identifier were written in one batch, and lay side by side.
A copy that a repair had lost was never written again either.

**Fix.** Each copy is padded until its cell fills over half of a leaf, so no page can hold both, also after a repair or
a `VACUUM`. A start restores a missing copy.

**Cost.** Two pages, 8 kB, for a node's first start and for each device that is enrolled while it runs (computed).

**Test.** `tests/node/test_reading_owners.py` destroys each page in turn, for rows with and without overflow pages.
