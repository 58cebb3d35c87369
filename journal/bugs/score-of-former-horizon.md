# After a change of the horizon, a pending score used the former model

**Found by.** `test_a_new_horizon_on_a_full_disk_raises_no_model_error`, in one of two whole runs on oversubscribed cores, and an
independent test of `fleet set` with a model that two of five nodes lacked.

**Symptom.** The log had "a forecast raised ValueError". A node that lacked the new model exited with a `ValueError` about shapes (4,) and (8,).

**Cause.** A wave queues a request for a device's live accuracy, and the node computes it later, in 5% of its time. If an epoch changed the horizon in between,
the monitor passed the former model to the new workload. Forecasts already checked `has_own_cluster`, which is false for such a model; the monitor did not.
A node without the new model keeps its former workload, but the monitor took the horizon from the fleet's new settings.

**Fix.** The monitor skips a device without a model of its own cluster, and takes the horizon from the workload that computes the forecasts.
`horizon_seconds` of `/v1/overloads` had the same mistake.

**Cost.** None.

**Test.** `tests/node/test_accuracy_monitor.py`.
