# The trial wave

## Problem

A candidate must be durable on 3 members in 3 failure domains, and must not validate clearly worse,
before a record may name it. Spreading it to all members and collecting their answers makes a round
6 traversals of the tree. At 206 hops and about 0.15 s a hop on radio, that is over 3 minutes
(computed) before any model-sized message is counted.

## Options

| Option | Traversals | Verdict |
|---|---|---|
| Candidate to all members, then collect, then propose | 6 | Too slow |
| Models ride with the proposal; accept votes name the witnesses | 4 | Rejected on paper. A record is chosen once a quorum accepts it, witnesses or not, so a proposer crash can leave a round without a model, and validation comes too late |
| A scoped wave to 32 members per cluster and 3 domains | 4 plus two short ones | Chosen |

The same wave judges blends of other clusters' models, so the exchange needs no bridge traffic.

## What it took (simulated, `benchmarks/radio.py`, wisun-150, 5% churn, unless marked)

1. **Models inline in the request.** 8 clusters with 2 to 4 models each were stored and forwarded as
   one message. The trial was the longest wave: 24 to 68 s at 20,000 devices, and the busiest device
   sent 12.4 times the mean.
2. **Models by hash, fetched from the parent; clusters take turns to exchange.** Transfers pipeline, and
   a device that has the head does not get it again. At 8,000 devices: trial 8 s, busiest 6.9 times.
   At 10,000 devices before the change: 16 to 48 s and 8.7 times.
3. **Certifying a version in the next round's trial** cost nothing, but a version was reported saved a
   whole training phase after it was served: 20.8 s against 16.1 s at 40,000 devices on 8 nodes
   (measured, loaded machine). A second trial right after the commit takes 0.1 s there, and 10 s on radio
   at 40,000 devices; 6 s with a quota of 6 instead of 32.
4. **Routes from the last collect wave's answers.** Wrong guess: that they stay fresh. The smallest
   subtrees reply first, so their routes are a whole round old. At 400,000 devices on real nodes, 4 of 24
   trials fell back to all members, who all scored the candidates; that took up to 10 s and timed out
   (measured). Repairs now report changed cluster masks and domains upward, a wide trial has its own
   timeout, and only about 64 of its members score. After that, 0 of 8 trials fell back at 40,000 devices.
5. **A rejected candidate came back unchanged**, since training is deterministic, and its cluster never
   saved again. The next trial now also holds a step of half the length.

## Left

The sample is the members nearest to the root. That suffices to catch a clearly worse model, but is
biased for choosing among blends. Clusters of up to 32 members, where blends matter most, are covered in
full.
