# One slow call left a device on its private forecast

**Found by** an independent test of [the timeout for forecasts](hung-solve-or-forecast-blocks-node.md). After one call of 2.5 s, a device answered with `source: local` until its next reading, while the listing had `cluster`.

**Cause.** The fallback was cached under the key of the cluster's model, which was sound only for deterministic errors.

**Fix.** A forecast during which the model raised is not cached.

**Cost.** A device on which the model always fails computes each requested forecast anew.

**Test.** `test_the_fallback_after_a_timeout_is_not_cached`.
