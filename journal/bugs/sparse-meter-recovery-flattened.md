# A sparse meter's return to normal continued its fault

**Found by** an independent test of [the fix of the newest spike](sparse-meter-newest-spike.md). After an outage, a meter with a reading every 2 or 4 hours had a probability of 0 to 0.24 for a certain overload.

**Cause.** Every large newest change counted as unconfirmed, also the one back to the usual load. The last gap was then filled with the faulty reading before it.

**Fix.** Only the part of the change that leads away from the usual load is left out of the gap. That load is the median of all days at that time, since yesterday can belong to the fault.
In 48 generated recoveries (outages and spikes of 1 to 3 readings), the error now equals that without any flattening.

**Test.** `test_the_recovery_of_a_sparse_meter_restores_the_daily_overload`.
