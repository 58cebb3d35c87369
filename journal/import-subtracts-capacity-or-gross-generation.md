# A capacity or gross generation was subtracted

Found by an independent test of the clients (`import_subtracts_capacity_or_gross_generation`). `PV
capacity`, `Export limit` and `Solar generation` lowered the import column beside them.

**Cause.** One word of a name decided its direction. Earlier fixes had each excluded a few more words on
one code path, and each following test found other words.

**Fix.** `exact_names.py` holds one rule for headers, channels and text columns: a name gives a
direction only if each of its words is known. A single word can only cause a refusal. Generation is
never exact, except as the channel code `GG`, because no name shows whether the load beside it already
excludes it. A channel that is no phase or tariff is also refused if another channel may include it.

**Cost.** Generation, and harmless names with an unknown word such as `Electricity export`, need a flag.

**Test.** `test_an_inexact_name_needs_a_flag` in `tests/readings/test_import_exact_names.py`.
