# A custom model that hung in a solve or a forecast blocked its node

**Found by** a review of [the thread for updates](long-update-blocks-node.md). The node answered nothing, and its neighbors closed their links. A hung update also kept a core busy after a change of the model.

**Cause.** `apply_update`, blends, forecasts and the end of a trial ran on the event loop, and nothing ended an abandoned thread.

**Fix.** All calls of a custom model run in threads (`node/model_threads.py`).

- The loop waits 0.25 s for a solve. After that, the root polls it for up to 60 s, so a slow solve still gives its version. An aggregator returns such a sum to the root.
- A forecast waits 2 s for a call, and then uses the private model, as after an exception. So do all forecasts until that call returns.
- The node's own repetition of a trial has the timeout of the child process.
- Such a call past its timeout, and any call of a replaced model, gets an asynchronous exception, which ends Python code.

**Rejected.** A timer signal on the loop's own thread: it cannot interrupt native code, and it would break a first call that imports a large library. A fixed timeout for solves: a model with a solve of some seconds would never train again.

**Cost.** A thread per call of a custom model. A model whose every forecast takes over 2 s is no longer served. Built-in models take the former path.

**Remains.** Native code that keeps the GIL blocks the node, and native code that never returns keeps its core. Only a process per model would end those, at the memory of a second interpreter.

**Tests.** `test_a_node_responds_during_a_long_solve`, `test_a_node_forecasts_locally_while_its_model_hangs_in_a_forecast`, `test_an_imported_version_that_hangs_fails_its_trial_and_ends`, `tests/node/test_model_threads.py` and `tests/rounds/test_slow_solves.py`.
