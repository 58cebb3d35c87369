# Rounded times distorted the load of a register

Found by an independent test of the import (`import_half_second_register_inflates_load`). A constant 36
kW at 1 Hz became 18 to 54 kW.

**Cause.** Increases were divided by spans between rounded times.

**Fix.** If rows are under 100 s apart, each total is interpolated to its rounded second. The slope is
limited, so a reset or a faulty total does not spread. Truncating the times was rejected: it moves the
bias to other phases and intervals.

**Cost.** Overlapping files may interpolate a shared end row differently, and then need `--duplicates`.

**Test.** `test_rounded_times_do_not_change_the_load_of_a_register` in
`tests/readings/test_import_ground_truth.py`.
