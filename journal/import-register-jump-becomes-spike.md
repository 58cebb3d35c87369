# A meter swap became a spike

A lead of an independent test of the import, reproduced by the test below. With `--register-totals`, a
step of 40,000 kWh was imported as load.

**Cause.** Only falls and excursions that return were discontinuities. A higher new meter, a low first
total and a high last total are neither.

**Fix.** A change of over 100 kWh, at over 20 times the highest load that lasts two intervals, is a
reported gap. If a register has over three such changes, they are load.

**Cost.** A real, rare pulse of that size becomes a gap too. A smaller jump cannot be told from load and
stays.

**Test.** `test_a_jump_of_a_register_is_a_gap` in `tests/readings/test_import_exact_names.py`.
