# A name after punctuation in a title became the unit

Found by an independent test of the later fixes (`import_title_name_after_punctuation_read_as_unit`).
`Load profile: MW Logistics` multiplied the loads by 1,000.

**Cause.** Only the word before the symbol was checked.

**Fix.** So is the word after it, unless the symbol follows `in`.

**Test.** `test_a_name_beside_a_title_is_no_unit` in `tests/readings/test_import_evidence.py`.
