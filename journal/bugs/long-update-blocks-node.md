# A long update of a custom model blocked its node

**Found by** a test of the documented limits. The node answered nothing, and its neighbors closed their links after 10 s.

**Cause.** Every job ran on the event loop.

**Fix.** A custom model's updates and scores run in a thread (`node/job_runner.py`), on copies of the readings and a second instance of the model.
The loop waits 0.25 s for each batch, so a quick model never runs beside a forecast. A job stays queued while it runs, so a repeated round takes its
result, and a replaced one discards it. Signatures go on meanwhile, and a new model does not wait for a hung one.

**Result** (measured on real nodes). With updates of 15 s, 6 devices got a version every 15 s on both transports, and no link closed.

**Cost.** A thread and a copy of the readings per batch of a custom model.

**Remains.** A model's forecast, its `apply_update` and the last part of its trial still run on the loop, and native code that keeps the GIL blocks it too.

**Tests.** `test_a_node_responds_during_a_long_update`, `tests/host/test_running_jobs.py`.

**Later.** [Those calls run in threads too](hung-solve-or-forecast-blocks-node.md).
