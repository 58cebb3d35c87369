# A meter that reports every two hours had no useful forecast between its readings

**Found by.** A replay of real meters with 7 of 8 readings removed.

**Symptom.** A day ahead, the 80% interval of 0.5.0 covered 25% of the loads, and the median had 1.7 times the error of a complete meter.

**Cause.** Only readings up to an hour apart are repeated. Without adjacent readings, no analog has a load at 7 of 8 leads.

**Fix.** `sparse_meters.py` interpolates gaps of up to six hours in such a history. That alone covered 65% of a day and 42% of 4 leads, since the result is smoother than the load; the nearest reading
gave 73% and 45%. So the interval also gets the readings' noise, in quadrature. Its factor of 0.8 is that of normal noise, and 0.4 and 0.6 were worse.

**Cost.** None for other meters. The wider interval gives 130 false overload alarms instead of 80 with interpolation alone, and 180 before.

**Test.** `test_the_interval_covers_the_loads_between_the_readings_of_a_sparse_meter`.
