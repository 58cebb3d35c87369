# A custom model with updates of 12 s got no version

**Found by** an independent test of [the model's thread](long-update-blocks-node.md), on three nodes at the default round interval.

**Cause.** A blocked event loop had finished an update before it handled the wave's flush. With the thread, the device answered the flush at once, without its update. The quick first waves had lowered the timeout, which then grew only once per round.

**Fix.** A device whose job runs in the thread applies a flush only after that job, or after the thread's timeout of 60 s. Jobs that have not started are abandoned as before.

**Cost.** A call that hangs delays one round by up to 60 s. A model whose every call takes longer is [reported](hung-model-not-reported.md), and its update counts only if the wave is still open.

**Test.** `test_a_flush_awaits_a_job_that_runs_in_a_thread`.
