# Long gaps pushed the history out of the window

**Found by.** An independent test of forecasts, with `second_long_gap_drops_history`,
`file_gap_drops_history`.

**Symptom.** Two gaps of 40 days, or one of 35 days inside a file, left a device with `insufficient_history`.

**Cause.** Each shortened gap keeps 14 to 21 days, and gaps inside a file were not shortened.

**Fix.** Files and posts share the rule. Readings between the last week that suffices to train and the last
long gap are left out, which merges the gaps.

The first version kept a history released from memory although the merged gap reached it again. That made 4 of
388 further seeds of the restart property test fail. A window with a long gap now keeps its history.

**Cost.** Those sparse readings, all over three weeks older than the newest, are stored but not used.

**Test.** `test_a_week_of_history_outlasts_any_long_gaps` in `tests/readings/test_buffer.py`.
