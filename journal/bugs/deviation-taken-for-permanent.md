# An outage or an overcast morning was forecast as permanent

**Found by.** An independent test of overload alarms, with four scripts, and a replay of real meters.

**Symptom.** One hour of zeros made the next day 0 kW with certainty, which hid a daily overload. An overcast morning raised an evening peak of 105 kW to 170 to 199 kW, with a
probability of 1. A newest reading at 1.5 times the rating, and a load that had exceeded it in every second step for three hours, each had a probability of 0. The first two were regressions from 0.4.0.

**Cause.** In the network's training events, a change lasts forever or has ended before the origin, and the network forecasts one outcome. The peak's paths then treated any wide bound as noise of each step.

**Fix.** A [learned mixture](../deviations-that-end.md) of the outcomes, and paths that keep one outcome.

**Cost.** A permanent step is followed later at long leads, and a forecast takes more time; that entry has the figures.

**Open.** If the rating exceeds 1.8 times the usual peak, a single overloaded reading still has a probability of 0, since the bound of a forecast ignores the highest reading. The second such reading is listed.

**Test.** `tests/learning/test_transients.py`.
