# A weekend shutdown was removed as a fault

**Found by.** An independent test of forecasts, with `weekend_shutdown_taken_for_placeholder`.

**Symptom.** On a plant's second weekend, all of Monday was forecast at 0 kW.

**Cause.** The count of a placeholder's runs omitted the ongoing one, so the first weekend was removed as a
lone run.

**Fix.** The ongoing run counts. That alone left 26 of 192 plants wrong, whose first weekend was removed as an
episode instead. An episode of up to three days now stays if it recurs a week apart.

**Cost.** Two such outages exactly a week apart count as a habit.

**Test.** `test_a_second_weekend_shutdown_ends_on_monday`.
