# Members that start without readings leave their frozen cluster

**Open.** Found by an independent test of clients' requests, with reading files that appeared 3 epochs after a start, and with a replaced
disk whose readings were posted again. The load had changed during the freeze. The members trained a new chain without a resume.

**Cause.** `Membership.set_signature` takes every device that boots without a signature for a new one, which must fit a frozen cluster to stay.

No fix was tried. A device would have to store that a signature has confirmed its cluster, and a blank disk lacks that too.
[Storing the opposite flag](restart-forgets-default-member.md) was undone.

**Test.** `test_late_readings_keep_a_frozen_cluster` in `tests/simulator/test_drifting_clusters.py` is an expected failure.
