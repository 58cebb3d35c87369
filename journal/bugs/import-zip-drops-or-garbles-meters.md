# A zip archive dropped or garbled meters

Found by an independent test of the import (`import_zip_drops_or_garbles_meters`). `Licensing
Office.csv` was skipped silently, and an unmarked UTF-8 name became another identifier.

**Cause.** Every name that started with `licen` was a document, and unmarked names were read as code
page 437.

**Fix.** Only the whole words `readme` and `license` mark a document, and each skipped member is a
finding. Unmarked names are UTF-8, or need `--archive-encoding`: no code page can be told from the
bytes.

**Test.** `test_member_names_without_the_utf8_flag` in `tests/readings/test_import_evidence.py`.
