# Meters in a column of an unknown name became one

**Found by** an independent test of the import. `Transformer,Time,kW` with three transformers, polled seconds apart, gave one meter with exit code 0.

**Cause.** Only conflicting duplicates revealed a missed column of meters, and these rows had distinct times.

**Fix.** A table without a column of meters is refused if most of its rows recur regularly by the cell of an unused column, with other rows between. A first
version required that of every cell, so one new meter disabled it.

**Left.** Blocks of different meters that cover successive periods look like one meter with a changing remark.

**Test.** `test_meters_in_an_unknown_column_are_not_merged`.
