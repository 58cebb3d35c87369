# An erased sector cost the intact rows of its page

**Found by** an independent test of storage (`erased_sector_discards_intact_rows`). When the first sector of a table
leaf read as 0xFF, the repair discarded all 53 rows of the page.

**Cause.** The search for rows started at the cell content offset, which it took from the damaged header.

**Fix.** That offset counts only if the cell pointers confirm it. Otherwise the whole page is searched, from its end.

**Tried.** Searching from the start of the page: it found outdated copies in the unallocated space first.

**Cost.** A repair searches all of each overflow page. If both a page's header and a row are destroyed, an outdated
copy of that row in the same page can be kept.

**Test.** `test_a_destroyed_header_of_a_table_leaf_costs_no_row` in `tests/node/test_flipped_bits.py`.
