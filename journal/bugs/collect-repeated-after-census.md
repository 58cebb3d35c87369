# A collect wave was repeated for devices that the census had just lacked

**Found by** the simulation of [one radio log of 400,000 devices](../one-radio-log.md).

**Symptom.** After a cut, the new root took a census and then ran two collect waves. The second took 174 s and changed nothing.

**Cause.** A cluster lacked its majority, and `CollectRetry` counted every silent voter of the roster as a sum that a relay might have lost.

**Fix.** On field links, a voter that both the newest census and the collect wave lack counts as absent. On stream links, both waves can end within one repair, and a repeat is cheap, so nothing changes there.
A root that keeps its role through a cut has no such census, and still repeats its wave once.

**Cost.** If the same subtree misses both waves and has a cluster's majority, that cluster gets its version with the early round, a quarter of the interval later.

**Test.** `test_on_radio_a_cluster_whose_majority_the_census_lacked_causes_no_retry` in `tests/rounds/test_collect_retry.py`. The run of 400,000 devices was not repeated.
