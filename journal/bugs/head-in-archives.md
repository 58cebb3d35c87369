# A head that was only in the archives

**Found by** an independent test of disk replacement: `chain_restarts_from_initial_parameters` and
`frozen_cluster_never_serves_after_disk_replacement`.

**Symptom.** All members of a cluster were on one node, whose disk was replaced. The cluster restarted from the
initial parameters or, if frozen, served nothing, although two witnesses held its head.

**Cause.** The root sought the head's model only in its own cache and in the members' sums.

**Fix.** If both lack it, the root looks up the newest archived version, and gives the cluster no version until that
has ended. If only an older one is found, and it is newer than the members' model, it is committed again.

Starting the lookup together with the collect wave was rejected on paper: each new root would fetch every head twice.

**Cost.** The cluster skips one epoch. The next starts as soon as the lookup ends.

**Test.** `tests/rounds/test_head_recovery.py`.
