# A capacity or gross generation was subtracted

Found by an independent test of the clients (`import_subtracts_capacity_or_gross_generation`). `PV
capacity`, `Export limit` and `Solar generation` lowered the import column beside them.

**Cause.** One word of a name decided its direction. Earlier fixes had each excluded a few more words on
one code path, and each following test found other words.

**Fix.** `exact_names.py` holds one rule for headers, channels and text columns: a name gives a
direction only if each of its words is known. A single word can only cause a refusal. Generation is
exact only as the channel code `GG` or beside plain consumption, because an import may already
exclude it. A channel that is no phase or tariff is also refused if another channel may include it.

**Cost.** Other generation, and harmless names with an unknown word, need a flag.

**Test.** `test_an_inexact_name_needs_a_flag` in `tests/readings/test_import_exact_names.py`.
