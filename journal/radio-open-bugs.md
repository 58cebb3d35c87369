# Bugs on radio that are still open, and two that did not reproduce

All figures are simulated, unless marked.

## A device 4 rounds behind with cluster trees: not reproduced

The [first comparison of the modes](regions.md#regions-against-the-cluster-tree-modes) had 2 such devices of 12,000, in a tree of files that was never committed. The command is
`python -m benchmarks.radio_field --meshes regional --devices 12000 --link-profile wisun-150 --conditions restarts --intervals 3 --seeds 1 --aggregation-mode MODE`.

| Case | Highest lag, in rounds |
|---|---|
| That command at 553be97d, in both modes | 0 |
| At 7f4e6311, the commit that recorded the lag, with `cluster-aggregators` (`cluster-parents` had passed there before) | 0 |
| Seed 2 with 6 intervals, in both modes, with the fixes that followed 553be97d | 1 |
| 600 devices in 5 groups with a training sample of 16, 20% restarts an hour, 2 hours, 5 seeds of each mode | 1, as on the shared tree |

The last row counts a version 60 s after its save, and includes the restarted devices from their start. The cause remains unknown.

The rule for a late vote holds in both modes: `test_a_member_whose_late_vote_is_counted_has_trained` now runs in all three. Without the rule, the cluster-tree modes repeat their collect wave.

## A healed minority's root takes over: not reproduced

A cut left the root with 40 to 45% of 150 to 400 devices. In about 60 seeds with churn, and in about 65 that stopped the majority's largest relays at the heal, no root of the minority replaced a running root that had a term.
It did win where the other side had no quorum either.

A likely way at 400,000 devices is an asymmetry of [the election](election.md). A fragment of the majority joins the minority's tree at once, since both have term 0. A device of the minority joins the majority only after its root
has answered, over hundreds of hops that were idle for minutes. The minority then needs only a tenth of the fleet for a quorum, and its new term equals the other's. Such a root has a real quorum, so this would cost time, and break no promise.

## The failover on flapping links

With the test's 60 seeds of 200 devices, 46 meet the bound.

| Attempt | Within the bound | Cost |
|---|---|---|
| An orphan with over a fifth of the roster collects without a census | 53 | Its first wave often lacks the other orphans, and is repeated: two misses grow from 48 to 63 s and from 46 to 55 s. Any fragment of that size preempts a running root |

That was not kept. In the remaining misses, one collect wave takes 15 to 26 s, against usual *rounds* of 7 to 15 s, since it waits for links that have just gone down. The bound is twice the mean of only two rounds, so it varies as much.

## 20 kB in each interval of a small fleet

`streets` with 120 devices, a storm and a cut:

| Attempt | Mean kB per interval | Largest interval, kB |
|---|---|---|
| None, 16 seeds | 18.7 | 30 to 54 |
| No search after an early round, which would break P4, 9 seeds | 17.5 | 23 to 55 |
| No early round and no repeat at all, 3 seeds | 14.9 | 19, 23 and 35 |

So no rule of pacing can keep every interval within the budget. Handshakes take 7 to 16 kB in the intervals of the storm and the cut.

The test of the *mean* covers `streets` again, with 16 seeds. For any true mean above 20 kB, it fails more often than the single seed of 26106f47 did.

## A crashed node on a busy radio

A restarted device serves only a version that is newer than its boot, so only a round can help it. At 5% churn an hour, a region of 12,500 has a restart every 6 s. Readiness within 200 s of each would need 4.5 rounds per interval,
or 21 kB at the least 4.7 kB per round, against a budget of 10 kB (computed). An exemption for the first restart after a quiet interval would pass the test, and never apply in such a fleet, so it was not built.
A fix needs a proof that the head is current without a round, as a read index gives in Raft.

## A moved subtree counts twice

If the former parent is alive, the subtree's beacon tells it at once. If it is dead, its own parent has only a count, and cannot tell these devices from others that have joined elsewhere. An exact count needs sets in every beacon and reply,
or probes during the pause. Neither was built, since `reply_count` is exact, and no quorum uses `tree_size`.

## The targets, with these fixes

`benchmarks/radio/root_failover.py`, with [the manual's commands](../docs/reference/benchmarks.md#simulated-radio):

- With 10,000 devices at 50 kbit/s, the longest round took 97 s on `regional`, 106 s on `streets`, 134 s on `bridges` and 195 s on `feeders`, with one seed.
- After the root's death in 8,000 devices, 9 of 10 cases met the bound, with 2 seeds of each profile. `wisun-150-flapping` missed it with seed 1: 335 s against 227 s.
