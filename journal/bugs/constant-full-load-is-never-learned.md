# A load at its limit kept its former daily shape

Found by an independent test of the forecasts (`constant_full_load_is_never_learned`). After weeks at
exactly 250 kW, the next day was forecast at 91 to 451 kW.

**Cause.** The fix for [long placeholders](placeholder-of-several-days.md) screened a highest value that
had lasted a day, however long it went on.

**Fix.** That rule is deleted. In the test, the worst error is again 21% after 7 days and 5% after 17,
instead of 44%.

**Test.** `test_a_load_that_stays_at_its_limit_is_learned` in
`tests/learning/test_forecast_faults.py`.
