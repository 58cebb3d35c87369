# Daily readings east of UTC were forecast a day early

**Found by** an independent test of the import and of forecasts. Friday was forecast as a day off, and Sunday as a working day.

**Cause.** Steps are aligned to UTC, and a reading counts for the step of its start. Midnight in Berlin is 22:00 or 23:00 of the previous UTC day.

**Fix.** `import` refuses days that start at a local midnight east of UTC, and names `--clock-zone UTC`, with which each date is its own step.

**Rejected.** Moving the imported rows. Readings that are posted later with local midnights would then overwrite the previous day. A node cannot move
those, since one post does not show its interval.

**Test.** `test_local_days_that_would_count_for_the_previous_step_are_refused`.
