# The fault campaign passed without any saved version

**Found by** a review with seeded bugs: "no node ever saves a version" and "replicas never pull" each passed 40 seeds.

**Cause.** The check of the disks counted a candidate as the version for good, and looked at no replica.

**Fix.** After the liveness phase, all nodes must become ready and decide each candidate that a running node can decide. Each version must then be on 2 running nodes if it is on one,
and be no candidate of a running holder. A version that any disk lists as saved must have been a version on each holder's disk.

**Test.** `tests/simulator/test_durability_check.py` seeds both bugs, and a listing without acknowledgments.
