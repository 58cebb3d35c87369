# A slow disk made every post time out

**Found by** an independent test of storage (`slow_fsync_times_out_every_post`). At 1.5 s per fsync a post took 6 s, so
the client timed out and `/readyz` answered 503.

**Cause.** The [checkpoint after each commit](truncated-log.md) raised the fsyncs of a post from one to four: the header
of the restarted log, the commit, the log again, and the database.

**Fix.** Two durable copies need two fsyncs, in order. The checkpoint now runs on a connection that does not sync, and the
store syncs the database itself. A read transaction defers the log's restart until it has 128 kB.

If that fsync fails, SQLite still takes the log for redundant. The store then reads those pages from the log, keeps the log
when it closes, and refuses writes until it has written and synced the pages again.

**Rejected.** An unsynced commit with a synced checkpoint: a failed post would already be visible. Restarting the log
with an unsynced, empty commit: after a power loss, SQLite could replay a prefix of the old log.

**Cost.** Two fsyncs per commit instead of the one of 0.3.0, and three when the log restarts. Two more connections.
Damage to the log again needs a repair, which [loses nothing](checkpointed-log.md).

**Test.** `tests/node/test_checkpoints.py` traces the fsyncs, and fails those of the database while discarding its pages.
