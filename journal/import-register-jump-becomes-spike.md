# A meter swap became a spike

A lead of an independent test of the import, reproduced by the test below. With `--register-totals`, a
step of 40,000 kWh was imported as load.

**Cause.** Only falls and excursions that return were discontinuities. A higher new meter, a low first
total and a high last total are neither.

**Undone attempt.** Up to three changes of over 100 kWh and 20 times any sustained load became gaps. That
dropped real pulses of load.

**Still open.** A swap to a higher total and a pulse of that energy give identical files, so no rule on
the totals is right for both. The import keeps the reading, and reports peaks above 50 times the mean.

**Test.** `test_a_jump_of_a_register_is_a_gap` (an expected failure) and
`test_pulses_and_coarse_steps_of_a_register_are_load` in `tests/readings/test_import_exact_names.py`.
