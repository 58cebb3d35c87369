# A node with a frozen disk reported ready

**Found by** an independent test of the operator's tools (`readyz_200_on_frozen_disk`). All devices reported a frozen
disk and did not vote, and `/readyz` stayed 200.

**Cause.** It checked only whether a write of the state had failed, and a frozen write never returns.

**Fix.** It returns 503 whenever the devices report a disk problem, which includes failed writes of readings, and while a
commit of either store has been running for 5 s. The latter covers a post that hangs between two rounds.

**Test.** `tests/node/test_disk_readiness.py`.
