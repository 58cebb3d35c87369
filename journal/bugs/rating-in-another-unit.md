# Ratings in another unit, or edited before `up` resumed, were ignored silently

**Found by** an independent test of overload alarms.

**Cause.** Only the column `rating_kw` was read, so `0.4` beside a column `unit` with `MVA` was 0.4 kW, and the device was always overloaded. A resumed `up` read no ratings.

**Fix.** A rating whose row names W, VA or a multiple other than kilo is refused. A resumed `up` counts the ratings of `devices.csv` that the nodes lack, and names
`device rate`. It does not apply them, since that command may have set newer ones. So an invalid rating does not stop it, as it did in a first version.

**Cost.** A resumed `up` reads each node's `ratings.json` once.

**Tests.** `test_invalid_table_changes_no_rating`, `test_a_resumed_run_counts_the_ratings_that_were_edited`.
