# A meter with 25 days of readings was told that a signature needs 2 days

**Found by** an independent test of a meter that reports every 4 hours.

**Cause.** Only readings up to an hour apart are repeated over their interval. Any other counts as one step, so a window of 30 days has 180 of the 192 that a signature needs. The reason did not say so, and suggested that waiting would help.

**Fix.** The reason of such a device names its interval and the remedy, and the manual states the rule. The device forecasts with its private model, as before.

**Not changed.** It still joins no cluster. A signature's dynamics come from the lags of a 6-hour window, of which this meter has one, and its updates would have no targets at the leads between two readings.

**Test.** `tests/node/test_sparse_meter.py`.
