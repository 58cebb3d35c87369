# A placeholder of several days corrupted later forecasts

**Found by.** A sweep of 320 generated episodes. It has no script.

**Symptom.** Up to three days after a week of 9999 had ended, a young sensor of 50 kW was forecast at thousands of kW.

**Cause.** One run that filled most of the history counted as a daily habit. A fit from before its end had also
taken it for a step.

**Fix.** A habit of one exact value needs two runs.

**Undone.** Screening a highest value that has lasted a day [broke real constant loads](constant-full-load-is-never-learned.md).
So a fit from before the end still takes the run for a step. One hourly case has an error of 77%, and stays open.

**Test.** `test_a_placeholder_in_most_of_the_history_does_not_recur` and the case of 130 hours of
`test_a_fault_that_has_ended_does_not_recur_wherever_it_lies`, in `tests/learning/test_forecast_faults.py`.

**Since then,** the [analog network](../serving-without-rules.md) has replaced this rule. `test_a_placeholder_in_most_of_the_history_does_not_recur` passes at both steps.
