# A model passed its trial, and no node could load it

**Found by** an independent test of the trial's child process: a class added to a module in use, and a model in a directory of `PYTHONPATH` that was created
after the nodes' start. Both changes ended the chains, and training stopped.

**Cause.** The child imports from disk. The node has its own `sys.modules` and import caches, which the trial no longer tested or invalidated.

**Fix.** The node repeats a trial that has passed in the child. A check of the class's name alone would miss a corrected class and a changed helper module.

**Test.** `test_a_trial_fails_if_the_imported_version_of_its_module_does`, `test_a_node_loads_a_model_from_a_directory_created_after_its_start`.

**Cost.** A passing trial runs twice, once on the event loop as in 0.5.0. An imported version that hangs, and has been corrected on disk, still stops the node.
