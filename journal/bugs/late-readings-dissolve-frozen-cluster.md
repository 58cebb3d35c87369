# Members that start without readings leave their frozen cluster

**Found by** an independent test of clients' requests, with reading files that appeared 3 epochs after a start, and with a replaced
disk whose readings were posted again. The load had changed during the freeze. The members trained a new chain without a resume.

**Cause.** `Membership.set_signature` took every device that boots without a signature for a new one, which had to fit a frozen cluster to stay.

**Fix.** With [locked clusters](../locked-clusters.md), the record says who is a member. A flag on the device would be lost with its disk.
[Storing the opposite flag](restart-forgets-default-member.md) was undone.

**Test.** `test_late_readings_keep_a_frozen_cluster` in `tests/simulator/test_drifting_clusters.py`.
