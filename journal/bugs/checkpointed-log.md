# A damaged log overrode the intact database

**Found by** an independent test of storage (`damaged_log_overrides_intact_database`). After a backup, a post, a kill
and one flipped bit in the log, the repair deleted a reading that the database file held.

**Cause.** The log was ignored only if the database had a later commit. With equal counts, the log's older and damaged
pages replaced the database's. Also, a log whose only readable commit was the one that created the store passed as
complete, so SQLite laid an empty table over all rows.

**Fix.** A damaged log is ignored if the database has the last completed commit, and no page that is older than the
log's last intact copy of it. A readable commit without a count has the count 0.

**Rejected.** Equal counts alone: an interrupted checkpoint can have written the count, but not the other pages.

**Cost.** One read of each logged page, only after damage.

**Test.** `tests/node/test_checkpoints.py` damages every frame of a checkpointed log, and flips a bit after a crash at
each write of a checkpoint.
