# A quorum on radio ran four rounds per interval throughout a cut

**Found by.** A simulated cut of 12,500 devices, in which each sent 23 to 37 kB per interval.

**Cause.** A round that leaves a cluster without a version may be repeated after a quarter of the interval, whatever the token bucket holds. With that cluster's majority behind a cut, every round qualified,
and every round request started the next. An early round also misses the subtrees of stopped relays, whose return in the next census counted as growth.

**Fix.** One repeat is allowed. Each further one needs a tree that exceeds its size before the newest round by 3% of the roster.

**Cost.** If fewer devices restore a cluster's majority, and the bucket is empty, the cluster waits for the regular round. See [the bytes in a cut](../cut-bytes.md).

**Test.** `test_a_busy_radio_repeats_an_incomplete_round_once_until_the_tree_grows` in `tests/rounds/test_early_rounds.py`.
