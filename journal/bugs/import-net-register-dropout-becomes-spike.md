# A dropout in a net register became a spike

Found by an independent test of the import (`import_net_register_dropout_becomes_spike`). One zero in a
register that ran backward gave 200,917 kW.

**Cause.** A dropout was recognized only if the register returned to at least its earlier level.

**Fix.** A net register has returned if it ends much nearer its earlier level than the faulty one. The
same rule covers a faulty high total and a register below zero, and a leading zero is a gap too. A first
version required only "nearer", and so also dropped the valid interval before a fault.

**Test.** `test_a_faulty_total_is_a_gap` in `tests/readings/test_import_evidence.py`.
