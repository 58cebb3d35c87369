# An earlier overload hid one of under 1.8 times the usual peak

**Found by.** An independent test of the overload listing.

**Symptom.** A newest reading of 165 kW on a feeder of up to 100 kW had an overload probability of 0, if the feeder had had four such hours ten days earlier.

**Cause.** The newest reading is an alternative of the mixture only above the 99.5% quantile, which 14 earlier readings raise to the overload.

**Fix.** That reference is at most the 85% quantile of the daily peaks, or the previous day's peak.

**Cost.** None in the false alarms of the real fleets.

**Test.** `test_an_earlier_overload_does_not_hide_a_moderate_one`.
