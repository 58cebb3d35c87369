# Two placeholders counted as a habit

**Found by.** An independent test of the clients, with `placeholder_twice_a_week_apart_is_learned`, and a sweep
of generated faults.

**Symptom.** Two runs of 9999, a week apart or within a sensor's first three days, recurred in its forecasts. So
did any three.

**Cause.** Recurrence was a count of runs, whatever their value and time of day.

**Fix.** A habit must recur at its time of day. One exact value over 3 times a varying load is an error code,
and needs three daily or weekly runs. Of 207 generated histories under 19 days with two or three placeholders,
86 had a forecast that was off by over 60%; now 9 have. In most of those, faults fill much of the first three
days.

**Cost.** An appliance that reports one exact value at irregular times over a varying base load was not learned,
so any four runs now make a habit ([constant-load-as-error-code.md](constant-load-as-error-code.md)).
`test_faults_in_half_of_the_first_days_do_not_recur` is expected to fail. Its input is 100 times the load from
02:24 to 16:24 on both first days. Until the third morning, a machine on a timer gives the same readings, and
[must be forecast](young-sensor-timer.md). The days after that could tell them apart; no rule for them was tried.

**Test.** `test_a_fault_that_has_ended_does_not_recur_wherever_it_lies` in
`tests/learning/test_forecast_faults.py`.

**Since then,** the [analog network](../serving-without-rules.md) has replaced this rule. The case of faults in half of the first days still fails.
