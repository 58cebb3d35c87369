# A fine meter's error code was averaged into its step, and forecast as load

**Found by** an independent test of forecasts. A 5-minute meter of 20 to 100 kW that sent only 9999 from the middle of a step on was forecast at 9,800 kW, with `stale` false.

**Cause.** Codes are recognized by their exact value, but only in step means. The first step's mean was no code, so the whole run counted as a step of the load.

**Fix.** A reading that equals a register's limit stays out of the mean of a step whose other readings are far from it, which needs no history. A first
version omitted it beside any other reading, and so changed the means of true loads that passed 999 kW. A step of only limits keeps its value for the existing rule.

**Rejected.** Making each such reading a gap would blank the plateau of a plant that is capped at 999 kW.

**Cost.** A post into a step with a limit reads that step from the log again. Caches of history files are rebuilt once. A code that is no register's limit, such as 88888, is still averaged.

**Tests.** `tests/readings/test_register_limits.py`.
