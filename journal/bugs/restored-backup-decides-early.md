# A restored `operator/` decided before it had caught up

**Found by** an independent test of the operator's commands. It erased ratings, skipped a node in a rolling restart, removed a region's last route
without `--force`, and called a device that had changed its region revoked.

**Cause.** Only the regions in which a command signed caught up. `device rate` and the rolling restart never did. Ratings are in no signed change, so
no catch-up restores them.

**Fix.** The lookup of a device and the search for routes catch up with each region that decides their result. `device rate` and the rolling restart
catch up too. A node's `ratings.json` takes precedence over the registry if it is newer.

**Cost.** `device rate` contacts nodes with `--url`, or if nodes.json differs from the registry. The rolling restart takes the operator's lock for a moment.

**Test.** The four tests named `test_a_restored_backup_*`.
