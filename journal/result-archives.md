# Result archives

**Problem.** Results must be collected from 1,000 machines at 60 kB each. The guess was that xz on
the history would nearly do. Measured with 400 devices a node, 8 clusters, 50 rounds and 5% churn per
hour, a history had 6.6 MB and xz left 266 kB. Persist events were 81% of its lines: each relay lists
every model on its disk after each fsync.

Measured on one run of 6 nodes, in kB after xz, without models:

| Change | Ordinary node | Proposer's node |
|---|---|---|
| JSON lines | 266 | 327 |
| Columns, with deltas of times and device indexes | 144 | 187 |
| Columns, and only: traffic summed per device | 111 | 149 |
| Columns, and only: Persist events reduced to new evidence | 96 | 128 |
| Columns, and only: equal events merged within 0.1 s | 127 | 166 |
| Traffic and Persist together | 64 | 92 |
| All three, with a window of 0.01 s | 43 | 70 |
| **All three, 0.1 s** | 39 | 64 |
| All three, 1 s | 36 | 61 |

A window of 1 s gains little and would blur round times. In the events column alone (26 and 50 kB),
a table of binary hashes gave 22.9 and 44.4 kB with absolute references, and 22.1 and 42.5 kB with
backward distances, which repeat from round to round. The xz option `pb=0` gained 0.3 to 0.6 kB;
`lc` gained nothing. The floor for an ordinary node is 14.5 kB of hashes (computed).

The proposer's archive then measured 68.6 kB in a later run. Each head's `record_hash` follows from
its other fields, so it was omitted, and the next run gave 57 kB. That gain was false: the run after
it gave 70.4 kB, because the next head's `parent_hash` still held the same 32 bytes. With both
omitted (12.8 kB, computed), the largest archives of three runs had 57.3, 53.5 and 52.5 kB. More
clusters or rounds will exceed 60 kB on that node; `collect` warns, and never cuts the history.

Against the full histories of those three runs, the archives gave the same verdict, a time to model
0.04 to 0.07 s later, and a p99 round 0.02 to 0.12 s longer.

**Models.** A node held all 400 models, at about 300 compressed bytes each. Fixed shards would miss
the clusters that a node lacks, so each node takes a random sample. A sample weighted toward the
first and last rounds failed twice with 6 nodes: `report` lacked a final model, then one of round 1.
Each node now first takes the models that its devices served last, then those of rounds 1 to 3.

**Time.** For 200 rounds (1,600 models, a 25 MB history), `collect --max-bytes` spent 7.6 s on ten
compressions of a bisection, and 8.5 s on two of the history. Scaling the model count by the ratio of
sizes needs one compression if all fit, and a few small ones if not. A search depth of 16 took 2.5 s
for 578 kB, against 5.0 s for 576 kB with the extreme preset and 1.6 s for 604 kB with preset 6.
