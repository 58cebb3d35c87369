# Days at a wrong scale recurred on loads that reach zero

**Found by.** An independent test of forecasts, with `ended_wrong_scale_recurs_on_solar_and_lighting`.

**Symptom.** After four days in W instead of kW, a lighting feeder of 100 kW was forecast at up to 15,528 kW.

**Cause.** Each day's zeros split the fault into runs, which counted as a daily habit. On a solar feeder,
[the fit outlasted the fault](fit-outlasts-placeholder.md).

**Fix.** An unbroken range of over a day is a fault if it repeats the earlier mean day at over 20 times the scale, and
two readings in the load's active hours have the earlier scale again. Its first and last day have no daily level:
their remaining zeros had looked like a step down, and gave 5 kW for 100 kW.

**Remaining.** On 104 generated devices with 1 to 6 days at 100 or 1,000 times the load, about a quarter of the forecasts
that were off by over 200 kW still are, and all of those at 10 times. Irregular loads and weekends can hide the shape.
If the fault ends while the load is 0, the readings equal those of a lasting step until its next start.

**Cost.** A real load of 20 times the size, with the same daily shape, is forgotten once the earlier load returns.
An independent test of forecasts found that this included a new daily load with shorter hours, so the end must now lie in hours in
which both are active. A new weekday load is still forgotten after its first weekend, until the next fit after Monday's start.

**Test.** `tests/learning/test_ended_faults.py`. The case of 10 times is expected to fail.

**Since then,** the [analog network](../serving-without-rules.md) has replaced this rule. The case of 10 times passes.
