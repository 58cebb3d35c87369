# A freeze inflated the traffic per round

**Found by.** An independent test in a browser.

**Symptom.** After 8 rounds and a freeze, the report's bytes per round were five times too high.

**Cause.** Epochs go on during a freeze. Their bytes were divided among the epochs that had produced a version.

**Fix.** An epoch with a frozen cluster counts in the divisor.

**Cost.** The mean of such a run includes the cheaper frozen epochs.

**Test.** `test_traffic_of_frozen_epochs_is_not_charged_to_earlier_rounds` in tests/report/test_observer.py.
