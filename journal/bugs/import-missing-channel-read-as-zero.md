# A channel that ended early counted as zero

Found by an independent test of the import (`import_missing_channel_read_as_zero`). Empty import cells
at the end of a file became 0 kW.

**Cause.** Gaps were marked only between a channel's first and last value.

**Fix.** That exception is deleted. A site whose export channel starts late now needs `--missing-channel
zero`.

**Test.** `test_a_channel_that_is_empty_at_either_end_is_a_gap` in
`tests/readings/test_import_evidence.py`.
