# `backup` called a recoverable store corrupt

**Found by** an independent test of [the doublewrite file](interrupted-checkpoint.md) (`backup_ignores_doublewrite`).

**Symptom.** After a kill during a checkpoint and a truncated log, `backup` failed, although the node started without a repair.

**Cause.** Only a node's start completed the checkpoint.

**Fix.** Every copy of a store does, also that of `recover`. The doublewrite file is copied before the log, so that it
holds no later commit of a running node.

**Cost.** None.

**Test.** `test_a_backup_completes_an_interrupted_checkpoint`.
