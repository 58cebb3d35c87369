# A truncated log lost acknowledged readings

**Found by** earlier tests of storage, and known since [then](../damaged-log.md). The loss was logged, but not after a power
loss, and for `state.sqlite` only if the cut lay inside a frame.

**Cause.** Until a checkpoint, the log held the only copy of up to eight commits of readings. The state had no counter.

**Fix.** A commit of readings is checkpointed before it is acknowledged, so the log is expendable. While a backup
pauses checkpoints, or the disk refuses them, the counter file is synced instead, so that a loss is at least reported. The
state counts its commits too. If it has lost some, it is marked like a backup, so that forgotten votes cause no fork.

**Found on the way.** If a log was truncated after its checkpoint, SQLite applied the remaining, older pages over a
complete database. Such a log is now ignored.

**Cost.** A commit of readings writes each page twice, and takes 0.8 to 1.7 ms instead of 0.2 to 0.6 (medians of 300,
three alternating runs, a busy virtual machine). A commit of the state writes one more page.

**Later.** This left two gaps: [the state's unsynced counter](unsynced-state-counter.md), and
[posts without a checkpoint](commit-without-checkpoint.md).

**Test.** `tests/node/test_store_crashes.py` truncates both logs at every frame.
