# One file row some hours ahead became the origin

**Found by.** An independent test of the clients, as a lead without a script.

**Symptom.** A row 20 hours ahead was the origin, and let posts a week ahead of it pass.

**Cause.** Only a gap of over a day before the future rows ended a run.

**Fix.** So does a gap of over an hour that is longer than the rows after it.

**Cost.** Under a clock that is behind, such final rows are set aside until the clock is within an hour of them.

**Test.** `test_few_rows_some_hours_ahead_are_outlying` in `tests/readings/test_outliers.py`.
