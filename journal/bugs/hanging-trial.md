# A model that hung in its trial stopped every node

**Found by.** A test of the documented limits, with `hanging_model_stops_forecasts`.

**Symptom.** After `fleet set model=` with an endless line search, no node answered, not even `/healthz`.

**Cause.** The trial ran on the node's event loop, without a timeout.

**Fix.** A custom model's trial runs in a child process, with a timeout of one round interval, from 60 to 900 s. A device
holds its answer to the collect wave until then. If the wave times out first, the device abstains, since a vote without a
failure would approve the settings.

**Rejected.** Postponing the change while rounds go on. That needs a third outcome on the wire, which a proposer of release
0.5.0 would take for a refusal.

**Cost.** A second interpreter on each node during the trial. A hanging model delays its region's next epoch by the timeout.

A model that passes its trial runs in the node's process; see [long updates](long-update-blocks-node.md).

**Test.** `test_a_model_that_never_returns_fails_its_trial` and `test_a_change_waits_for_the_outcome_of_a_running_trial` in
`tests/rounds/test_settings_trial.py`.
