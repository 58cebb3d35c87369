# Vote sets or exactly-once counts

**Problem.** The root must know that a majority of 400,000 voters answered. A count has constant size,
but is correct only if no vote is added twice. A set merges by union, but grows toward the root.

`python experiments/vote_sets.py` runs both comparisons.

## A false quorum from counts

The roster has 9 voters. A cut isolates a root, a relay and two leaves. Receivers drop duplicates by
(sender, serial), and relays forward late answers, as repair during a wave requires.

1. Both leaves answer. The relay adds its own vote and sends 3. The root has 4.
2. The relay restarts. Its vote is on disk, so it does not vote again; its table of serials is lost.
3. One leaf retransmits. The relay forwards the reply as a late answer.
4. The root counts 5 of 9 and commits. The 5 devices across the cut can commit another record.

Under this schedule, the product's `merge_votes` and `count_votes` give 4. Counts also give 4 if each
relay writes serials to disk before it forwards. They fail in the same way if that disk is restored
from an older copy, which the fault model allows.

## Cost

One convergecast over 400,000 devices, simulated on a static tree, with uniformly drawn absent devices.
Bytes include the reply header. A round has two such waves.

| Encoding | Absent | Mean bytes | Busiest | wisun-150 | wisun-50 |
|---|---|---|---|---|---|
| Counts, serials in memory (unsafe) | any | 49 | 49 | 17.7 s | 22.0 s |
| Counts, 20 ms fsync per hop | any | 49 | 49 | 22.6 s | 27.1 s |
| Roaring | 0.1% | 107 | 10,857 | 37.8 s | 90.1 s |
| Roaring | 1.25% | 111 | 17,385 | 44.8 s | 114.1 s |
| Roaring | 5% | 125 | 33,001 | 67.0 s | 188.2 s |
| Deflated runs | 0.1% | 84 | 3,262 | 24.1 s | 43.1 s |
| Deflated runs | 1.25% | 85 | 5,078 | 25.9 s | 50.1 s |
| Deflated runs | 5% | 87 | 8,666 | 30.3 s | 63.4 s |

**Decision: sets, as roaring bitmaps up to 400 bytes and deflated run lengths above.** With 1.25%
absent, a wave at 150 kbit/s takes 8 s longer than with unsafe counts, and 3 s longer than with durable
ones. Deflating gains 19 s per wave by itself. Sets add up to 10 kB per round to a relay near the root.

**Wrong guess.** The first estimate was 2.4 kB for a roaring bitmap of half the fleet with 0.1% absent.
The largest set here is 10.9 kB, because a subtree is not a range of indexes: its boundary splits far
more runs than the absent devices do.

## Golomb codes, and batches only in the propose wave

With 60,000 devices on `wisun-150`, a relay beside the root still sent 11 to 13 kB of votes per round,
more than its sums. It forwarded each of three waves in six batches, and a batch is a ring of the mesh,
which has far more runs than a subtree.

Mean bytes of 10 subtrees per size, from the planned tree of 400,000 devices with 1.25% absent:

| Votes | Roaring | Deflated runs | Exponential Golomb codes | Their encoding and decoding |
|---|---|---|---|---|
| 10 | 36 | 31 | 11 | 18 µs |
| 100 | 116 | 68 | 32 | 53 µs |
| 1,000 | 489 | 189 | 133 | 0.2 ms |
| 10,000 | 1,532 | 536 | 444 | 0.7 ms |
| 100,000 | 5,871 | 1,856 | 1,743 | 2.5 ms |

**Decision.** Field links use the Golomb codes from 5 votes on, and batch only the propose wave, which
alone ends at a majority. Each code's order follows from the median length; searching all orders gains
at most 1.4%. The mean device then sent 88 bytes of votes per round instead of 141, and a relay near the
root 5.3 kB instead of 7.9. Rounds took 53 and 62 s, against 55 and 59 s (simulated, one seed).

**Wrong guess.** A better code was meant to help near the root. By itself it gains 6% there, and 53 to 69%
on the small sets that make up the mean. The rest of the gain near the root is the missing batches.
