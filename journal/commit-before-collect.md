# Serving a version before the next round starts

**Problem.** With 400,000 devices on 32 nodes, 99% of the devices served a version 2.0 to 2.3 s after it was saved. That is part of each round and of time to model.
The commit traveled in the next collect request, and a host handled all messages before any finished write. So a device served only
after its node had started the next round on all devices, and while it trained. The commit notice of a first version lost in the same way.

## Options

| Option | Result |
|---|---|
| Serve from memory, without the commit's write | Not built. P2 would hold, since a restarted device serves nothing before a fresh record. But the API could name a version that the node cannot export yet, and a failed disk would keep serving new versions |
| The root waits a fixed share of the propose wave's time | Not built. The slowest node decides the 99%, so any share is too short or too long |
| A notice after every epoch, and half of each slice for finished writes | Slower: 1.3 s to serve, and a propose wave of 1.0 instead of 0.7 s. The root closed the wave in a timer, which waits for all queued messages, and started the collect wave in the same slice |
| **The same, but the root closes a decided wave at once** | Chosen |

The next collect wave still starts in a timer, so it now waits until the root's node has passed the notice on. A notice ends the propose wave on stream links:
about 45% of the devices have not voted by then, and they write the record once instead of twice, and send no reply. The collect wave needs no write, since the ballot is unchanged.

## Gain by itself

Measured with `benchmarks/time_to_model.py --devices 400000 --nodes 32 --seed 313 --rounds 8 --fault kill`, three alternating runs on an idle machine.

| Figure | 62063ec0 | 7e30d140 |
|---|---|---|
| Round, p50 | 5.4, 4.6 and 4.5 s | 4.3, 4.7 and 4.2 s |
| From the decision of the first versions until 99% serve them | 1.7 to 1.8 s | 0.8 to 1.6 s |
| CPU time per device and round | 222 to 275 µs | 239 to 245 µs |

The gain is small, because the nodes compute for 70% of a round: the order of that work shortens only its overlap with the next round.

**Wrong guess: that 17 kB per device and round came from lists of restarted devices.** By epoch, a device sent 5, 88, 13, 12 and then 3 to 5 kB. The 88 kB were the
[member table](complete-member-table.md), divided over the 8 rounds of the run.

## What is left in a round

From traces of 8 to 16 nodes with 12,500 devices each, at about a438a994 (measured on a busy machine).

| Part | Time | Options |
|---|---|---|
| The end of a collect wave, with most nodes idle | 0.4 to 0.7 s | About three repair holds of 0.1 s follow each other, since the benchmark puts 15 minutes of churn into each round. Closing the wave at a share of the votes was not built: sums leave only with final replies, and the slowest node's members would never contribute |
| A validation of a new adapter | 0.3 s per cluster, and 1.2 to 1.4 s if several take turns in the same round | The 12 nearest members share a node, and need 18 to 30 ms each. Chunks of 24 examples instead of 6 would save 29%, but raise a one-device node's memory. A sample spread over all nodes would cost each other round a traversal of the tree. Field devices score in parallel, so nothing was changed |
| The first collect wave after a failover | 1.5 to 2.0 s instead of 1.3 s; 3.4 s on 32 nodes | It also carries the new tree's identifier and a write of the new ballot, and reversed paths return to the plan during it |
| The collect request and its reply, on devices that do not train | A third of the handlers' time | [A sparse wave](one-convergecast.md) would save most of it, but a cluster's majority would become an estimate |
