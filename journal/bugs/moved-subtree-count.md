# A moved subtree counted twice

**Found by.** [A simulation of 400,000 devices](../large-radio-fleets.md), whose root counted 931,000. No script shows it.

**Cause.** The new path reports a late subtree of 1/256 of a relay's size. The former path reported a loss only if
it was half of that size, only after its reply, and only once the failed link was down.

**Fix.** On field links, a relay reports each loss of 1/256 of its subtree, or of 16 devices if that is more,
also while its reply is due. It does not count a subtree whose link has stalled, since that moves at the same moment.

| Simulated: `feeders`, 2,000 devices, 3 seeds, first 600 s | Waves that end with over 102% of the fleet |
|---|---|
| Losses are reported after the reply, once the link is down | 15 of 67 |
| Also before the reply, and at a stall | 2 of 73 |

The size of the subtrees that a wave awaits now follows the roster if the tree's size exceeds it.

**Failed attempts.** A gain is reported only if it doubles a subtree or comes with a reply, so the size is often too low
between waves. Reporting gains like losses brought the double counts back: a root of 20,000 devices counted 30,232.

A new parent that counts a moved subtree only from the next full wave passes the test below, but makes the size less accurate.
In 47 waves of `feeders` with 500 devices and churn (3 seeds), those over 102% of the fleet fell from 5 to 0. Those under 98% of the
wave's own voters rose from 2 to 12, and the worst error from 7% to 45%. The size also decides which subtrees a wave awaits.

**Not fixed.** A subtree counts twice until its former parent's link stalls; the highest size above was 121%. No
device below the common ancestor lies on both paths, so an exact size would need each subtree's set of indexes in every
report. Quorums and member counts use the vote sets, and never this estimate.

**Cost.** One short message per hop of the former path.

**Test.** `tests/mesh/test_subtree_counts.py`, with a strict expected failure for the remainder.
