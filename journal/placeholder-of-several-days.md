# A placeholder of several days corrupted later forecasts

**Found by.** A sweep of 320 generated episodes. It has no script.

**Symptom.** Up to three days after a week of 9999 had ended, a young sensor of 50 kW was forecast at thousands of kW.

**Cause.** One run that filled most of the history counted as a daily habit. A fit from before its end had also
taken it for a step.

**Fix.** A habit of one exact value needs two runs. A highest value that has lasted a day is screened before it ends.

**Cost.** A real load that steps up to one exact value is followed as a shift, but not learned while a day of
earlier readings remains. Of the generated placeholders, two still gave an error of 60 to 80 kW.

**Test.** The cases of 130 hours of `test_a_fault_that_has_ended_does_not_recur_wherever_it_lies` in
`tests/learning/test_forecast_faults.py`.
