# A pause reached the fleet's health one round late

**Found by** a review of the manual's limits (N15). There is no script.

**Symptom.** For 15 minutes after a cluster lost its majority or was frozen, its members reported `paused`, but the fleet's
health counted them as training and not stale.

**Cause.** The root corrected the states from its proposal only for devices that were already paused or recovering.
Training devices were merged without their cluster, to save bytes.

**Fix.** They are merged by cluster too. A further round after each new pause was not built: it costs four waves, and a
cluster at the edge of its majority would cause it again and again.

**Cost.** 3,251 instead of 3,230 bytes per device and round (simulated: 200 one-device nodes in 3 clusters on
`wisun-150`, light workload, 4 rounds). A relay sends one summary per cluster of its subtree. A first version repeated
the busiest relays in each summary, and exceeded the 30 kB of the `streets` case with 31.8 kB. That case cannot resolve
such a cost: over seeds 3 to 6, it gives 25 to 34 kB without the fix, 26 to 36 kB with that version, and 23 to 37 kB now.

**Test.** `tests/rounds/test_published_health.py`.
