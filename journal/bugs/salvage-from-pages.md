# One damaged page cost every row below it

**Found by** independent tests of storage (`flipped_bit_in_root_page_loses_all_rows`) and of export
(`export_skips_intact_models`). A flipped bit in the table's root gave "kept 0 rows". `export --all` also stopped at
the first damaged model, and wrote 2 of 20.

**Cause.** Salvage looked rows up through SQLite's B-tree.

**Fix.** `node/storage/pages.py` parses every page by itself. A row whose page header or cell pointer is damaged is
found by its record header. Such a scan also meets outdated and deleted rows, so free pages are skipped, and an
unreachable row counts only if the index lists its key or is itself unreadable. Stores now set `secure_delete`.
`export` writes all intact models, then names the others and exits 2.

**Rejected.** SQLite's recovery extension: Python's `sqlite3` does not expose it.

**Test.** `tests/node/test_flipped_bits.py` flips bits in the header, the pointers and the cells of every kind of
page, and in every frame of a log, also with outdated rows on free pages. `tests/operations/test_offline.py` covers export.

**Left.** If a whole frame of a log is destroyed, nothing says which page it held. Salvage then keeps a row that either
the table or the index lists, so rows that this one commit deleted can return, and those that it changed keep their earlier value.
The newer value exists nowhere else. A rule that trusts the index about a deleted key was rejected: after SQLite has moved keys from an intact page into the destroyed one,
the index looks the same, and intact rows would be dropped. The node now logs "post the recent readings again" in this case.

Naming each commit's keys in a second file would find those rows, at the cost of a further write in every commit. It could only drop them, and a dropped row of readings loses its earlier,
acknowledged readings too. In the store of states, a repair drops all votes anyway, and [rebuilds the save ledger](repair-loses-save-ledger.md), the one row whose former value gave a wrong answer.

**Later.** [The counter's file names those rows](destroyed-frame-revives-rows.md), without a further write.
