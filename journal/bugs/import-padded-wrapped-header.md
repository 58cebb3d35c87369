# A padded and wrapped header lost its unit

Suspected by an independent test of the import. With a space between the delimiter and the quote of a
header that spans two lines, watts were read as kilowatts.

**Cause.** The header's parser skips such spaces, but the search for the header's end did not. The
second line passed for a row without values.

**Fix.** Both skip them.

**Test.** `test_a_padded_and_wrapped_header_keeps_its_unit` in `tests/readings/test_import_evidence.py`.
