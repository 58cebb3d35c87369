# `device publish` never reached a wholly revoked region

**Found by** an independent test of the operator's commands: a region was down at its revocation, and kept training after `publish` had exited with 0. Release 0.5.0 does the same.

**Cause.** `find_gateways` tried only nodes with a device left, and the adjacent regions had revoked the border keys.

**Fix.** For a region without devices, it tries up to 16 of the revoked nodes, spread over the list. It stays silent if none responds, which is the usual case.

**Cost.** Each `publish` without `--url` waits for one group of connection attempts per revoked region. Trying all nodes would take one timeout per 16 of them, on every run.

**Test.** `test_a_publication_stops_a_region_that_was_down_at_its_revocation`.
