# Over 32 witnesses of one version

**Found by** an independent test of rolling restarts: `over_32_witnesses_keep_nodes_unready`.

**Symptom.** After about 20 changes of proposer during a cluster's pause, nodes stayed unready although nothing was missing.

**Cause.** A disk kept the newest 32 witnesses of a version. Which those were depended on the order of the
certifications and restorations, so the disks' digests never agreed.

**Fix.** The list is the whole union. Keeping the lowest 32 would converge too, but could drop the only
witnesses that still run.

**Cost.** A list grows by up to 5 identifiers with each proposer that certifies the version again.

**Test.** `test_disks_agree_on_many_witnesses_whatever_the_order_of_the_certifications` in `tests/host/test_group_commit.py`.

**End.** [Recorded holders](../recorded-holders.md) replaced this mechanism, and lists the tests that replaced its own.
