# A model with a process pool failed its trial

**Found by** an independent test of the trial's child process. The trial timed out after it had passed, and the workers stayed as orphans.

**Cause.** The node read the child's output until EOF, and a forked worker kept the pipe open.

**Fix.** The node waits for the child's exit, kills its process group, and reads the pipe without blocking. The message is truncated to fit the pipe.

**Test.** `test_a_trial_ends_with_its_process_and_kills_the_workers`, `test_a_long_error_does_not_block_the_child_process`.
