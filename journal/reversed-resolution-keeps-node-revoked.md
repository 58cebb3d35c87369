# A reversed resolution leaves a replacement revoked (open)

**Found by** an independent test of the operator's tools: `reversed_resolution_keeps_node_revoked`.

**Symptom.** `publish --keep local` runs in the wrong copy, and then in the right one. A replacement that
the first command stopped exits with code 5 at every start, and `publish` gives no warning.

**Cause.** The node refuses to start from its stored changes, before it can learn of the later term.

**Not fixed.** A node that knows its key as revoked would have to connect to its peers, or `publish` would
have to treat that key as revoked for good. Neither was attempted. Replace the device again.

**Test.** A strict `xfail` in `tests/operations/test_discarded_branches.py`.
