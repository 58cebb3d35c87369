# Energy was divided by another length than its row stated

**Found by** an independent test of the import. A row of 4 hours among rows of 15 minutes gave 646 kW instead of 40.

**Cause.** The import kept only the start of a period, and measured every length from the distances between starts.

**Fix.** `stated_lengths.py` reads the end from the period or from a known column. It applies where it differs by over a minute, except within two
hours of a clock change, where wall times give a false length.

An independent test of this fix found that the end of a billing period, or an end by another clock, was then taken for the interval's. The ends of a series now count
only if none overlaps a later row.

**Test.** `test_energy_is_divided_by_the_length_that_its_row_states`.
