# A meter swap became a spike

A lead of an independent test of the import, reproduced by the test below. With `--register-totals`, a
step of 40,000 kWh was imported as load.

**Cause.** Only falls and excursions that return were discontinuities. A higher new meter, a low first
total and a high last total are neither.

**Undone attempt.** Up to three changes of over 100 kWh and 20 times any sustained load became gaps. That
dropped real pulses of load.

**Decision.** A swap to a higher total and a pulse of that energy give identical files, so no rule on the
totals is right for both. A wrong gap loses one reading, whereas a wrong load spoils a history. An isolated
change above 50 kW and above 10 times every other load is therefore a reported gap. Pulses that recur more
than 3 times, or that last two intervals, remain load.

An independent test confirmed both errors of that rule. It dropped 4 of 7 real profiles' peaks, such as one
15-minute charge at 150 kW above a base of 0.3 kW, and kept jumps of 10 kWh in a house and two jumps in adjacent
intervals. Only the user knows the connection's capacity, so `--max-load-kw` replaces the rule with that limit.

Since the two readings cannot be told apart, such a change is now refused until that flag is given, and the floor of
50 kW and the exception for adjacent intervals are gone. A swap of under 10 times the highest other load still counts as load.

**Test.** `test_a_peak_that_may_be_a_meter_swap_needs_the_maximum_load` and
`test_pulses_and_coarse_steps_of_a_register_are_load` in `tests/readings/test_import_exact_names.py`.
