# Validating candidates

The validation wave was first called the trial.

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

## What it took (simulated, `benchmarks/radio/fleet_rounds.py`, wisun-150, 5% churn, unless marked)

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

## Against the best version, by a rotating sample

**Problem.** Each candidate was compared with the head only, so a model that worsened by 5% a round
always passed. The same 31 of 2,500 members judged 20 rounds.

| Option | Verdict |
|---|---|
| Rotate the wave's sample through the whole cluster | Two more traversals with models: about 70 s a round at 400,000 devices (computed) |
| Rotate it among the nearest 256 | Still one neighborhood. For a cluster with 1% of the fleet, that spans 25,000 devices |
| Each member compares its own last 16 models | No state in the record, but 8 times the scoring, and a slower decline passes |
| The record names the best model; a random sample compares it with the head during the collect wave | Chosen: no transfer, no wave, and it survives a change of proposer |

Both models are scored on the same current readings, so a lucky loss of the past is never the bar, and the
best version needs no expiry.

Simulated, 100 devices, a custom model whose offset grows by 5% a round. Held-out error of the cluster
model is 0.155 after round 1. After round 60 it was 1.94, and is now 0.170. Of 2,500 members, 220 now score in
20 rounds.

**Wrong guess.** That rejecting is harmless. With a fixed bar, a bad model is rejected for good. The
cluster then has no new version, and a restarted member, which serves only versions newer than its boot,
never served again. From the second rejection in a row, the head's model is now committed again.

## Left

Blends are still judged by the members nearest to the root. Clusters of up to 32 members, where blends
matter most, are covered in full.

## No skipped epoch after a rejection

A first rejection used to give the cluster no version. On the testbed at 50 kbit/s, with posted loads
that kept changing, 4 of 6 rounds in a row left some cluster without one, although all members trained.
A restarted device serves only a version that is newer than its boot, so two returned devices waited 165
and 213 s, against a limit of 150. Every rejection now commits the head's model again.

## Validation on large nodes

**Problem.** On 40 machines, the proposer's node solved and validated alone for 0.41 s of a round of 2.03 s. On 32 cores, some validations took 1 to 3 s.

**Wrong guess: that the solution matters.** It takes 13 ms for 8 clusters. I timed each node's slices during the validations of a simulation with the real model, 6 nodes
of 10,000 devices and 5% churn (CPU time on a busy machine, one run of 7 rounds per row). A member scores a linear candidate in 1 ms, and a new adapter in 30 ms.

| Cause | Change | CPU time of the busiest node |
|---|---|---|
| Every member that the wave reached scored, also the relays on the path to the two other nodes. The cluster around the root had up to 56 scorers instead of 12, and nearly all scorers shared the root's node | A relay that forwards the whole quota does not score. Each of the 3 nodes that store the candidates gets a third of it | Without an adapter 0.21 to 0.25 s, then 0.09 to 0.10 s. With one 0.59 to 0.92 s, then 0.29 to 0.55 s |
| If churn cut that path, all clusters lacked a holder. The repetition had 4 times the quota, and all of those members scored | A result with 3 losses and no exception is kept. The repetition has the same quota, and only stores. Any other repetition has about 24 scorers | 2.3 and 3.1 s, in 2 of the 7 rounds. On real nodes, the second wave fell from 2.2 s to 0.05 to 0.21 s |

Both together, measured with `benchmarks/time_to_model.py --devices 400000 --nodes 32 --rounds 9 --sample 20 --seed 829 --fault kill --fault-target proposer --trace`, three alternating runs:

| Figure | 2f93647a | 5c7988c9 |
|---|---|---|
| All validations of a run | 4.4, 6.0 and 6.0 s | 2.9, 3.5 and 3.9 s |
| The longest of a round | 1.2, 1.3 and 3.3 s | 0.5, 0.7 and 1.2 s |
| The slowest round without a fault | 4.2, 5.1 and 5.8 s | 3.7, 3.8 and 4.2 s |
| Round, p50 | 3.35, 3.52 and 3.86 s | 3.40, 3.44 and 3.49 s |

So the tail is shorter, and no gain is shown in the median. The second column had 5 repetitions against 2, perhaps because the path now stays open while the other nodes score.

On the simulated radio, members score in parallel, and tall trees route by distance as before. In 52 epochs of 500 devices with 10% churn, a validation took 2.0 s
instead of 2.1 s, and a device sent 2.9 kB an epoch in both. With 2,000 devices on `regional` (seeds 51 and 52), time to model stayed within 1 s. The median rounds were 30 and 40 s instead of 28 and 33 s, the longest 44 s instead of 55 s,
and a device sent 7.9 and 8.9 kB instead of 7.9 and 12.5 kB.

**Cost.** A cluster around the root is now judged by 12 members, like every other. If the path to the other nodes is cut, as few as 4 decide.

Not built: more than 3 nodes. Each relay on a path fetches and stores all 16 models, which costs a node about as much as its scoring. Validating during the collect wave would remove
the wait, but needs two waves at once in one tree.
