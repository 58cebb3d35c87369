# A node stayed paused after its slow disk had recovered

**Found by** an independent test of rounds (`recovered_slow_disk_stays_paused`).

**Symptom.** Until the next regular round, `/readyz` gave 503 and the devices reported a slow disk.

**Cause.** The disk is judged by its last two writes, and an idle node makes none. Only failed writes were repeated.

**Fix.** A failing disk gets a batch without states after 2 s without a write. A failed probe is retried like any write.

**Cost.** One small write per 2 s plus its own duration, while the disk is slow. A real write can wait for one probe.

**Test.** `test_an_idle_node_notices_that_its_slow_disk_has_recovered`.
