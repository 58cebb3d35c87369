# A moved subtree counted twice

**Found by.** [A simulation of 400,000 devices](large-radio-fleets.md), whose root counted 931,000.

**Cause.** The new path reports a late subtree of 1/256 of a relay's size. The former path reported a loss only if
it was half of that size.

**Fix.** On field links, a relay that has replied reports each loss of 1/256 of its subtree, or of 16 devices if
that is more.

The orphans of a dead relay still count twice until its parent's link goes down. On `feeders` with 1,500 devices
and one seed, 2 waves instead of 6 ended with a count over 102% of the fleet, and the highest was 106% instead of
107% (simulated). The run of 400,000 was not repeated. No quorum uses this count.

**Cost.** One short message per hop of the former path.

**Test.** `tests/mesh/test_subtree_counts.py`.
