# A moved subtree counted twice

**Found by.** [A simulation of 400,000 devices](large-radio-fleets.md), whose root counted 931,000. No script shows it.

**Cause.** The new path reports a late subtree of 1/256 of a relay's size. The former path reported a loss only if
it was half of that size, only after its reply, and only once the failed link was down.

**Fix.** On field links, a relay reports each loss or gain of 1/256 of its subtree, or of 16 devices if that is more,
also while its reply is due. It does not count a subtree whose link has stalled, since that moves at the same moment.

| Simulated: `feeders`, 2,000 devices, 3 seeds, first 600 s | Waves that end with over 102% of the fleet |
|---|---|
| Losses are reported after the reply, once the link is down | 15 of 67 |
| Also before the reply, and at a stall | 2 of 73 |

The size remains an estimate: the two paths learn of one move at different times, and no device lies on both below
their common ancestor. With 9,000 devices, single waves still ended with up to 134%. An exact size would need each
subtree's set of indexes in every report. Quorums and member counts use the vote sets, and never this estimate.

**Cost.** One short message per hop of both paths.

**Test.** `tests/mesh/test_subtree_counts.py`.
