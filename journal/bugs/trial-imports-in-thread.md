# A trial refused a model whose import needs the main thread

**Found by** an independent test of [trials in a thread](hung-solve-or-forecast-blocks-node.md), with a module that calls `signal.signal`.

**Cause.** The node's repetition of the trial was its first import of the module.

**Fix.** If that repetition raises, the node imports the module on its event loop, as it does when it applies the change, and repeats the trial in the thread. A model whose methods need the main thread still fails, as it would in a round.

**Cost.** That import blocks the loop. Other models are still imported in the thread.

**Test.** `test_a_model_whose_import_needs_the_main_thread_passes`.
