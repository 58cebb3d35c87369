# Rounds that wait for no straggler

All timings are from real nodes on a 32-core machine at a load average of 30 to 80, with
`benchmarks/runtime/version_gaps.py` (20,000 devices, 5 nodes) and 1 to 3 trials each. A trial without any fault reached a
ratio of 2.1 there, so only large differences mean anything. Even on a quieter machine, rounds alternated between
about 2.3 and 4 s, which puts the floor of the ratio near 1.3.

## Lost sums and witnesses

**Problem.** A relay that dies after its children have replied takes their sums with it. About 1 epoch in 100
skipped a cluster.

| Option | Result |
|---|---|
| Orphans send their sums again | Not built: they cannot know whether the relay forwarded them |
| Repeat the wave if a cluster lacks its members or its updates | Broke the fallback of cluster trees, which handles lost updates itself |
| Repeat it if a cluster lacks the majority that it had in the previous wave (chosen) | 800 devices on 3 real nodes: no skip in 362 epochs, with 372 collect waves. Simulated radio at 900 s: none in 1,000 |

The repetition is wasted when a killed node held the cluster's majority: 0.5 to 0.9 s, once. The root's device count
cannot tell the two cases apart, since an orphan that joins a closed path is not counted.
At first each repetition also doubled the write timeout, as a failed attempt does.

Certification had one retry. When the tree changed during both waves, the version was saved an epoch later (ratio 2.5).
It now has 3, and traces show the second one in use.

## A slow node

**Problem.** With a node that ran 0.1 s of each second, release 0.2.0 saved nothing during the 12 s fault (gaps of 16 s).

| Design | Ratio; with the proposer's node | Verdict |
|---|---|---|
| The node reports its starvation, and faster peers suspend it | 1.2 to 1.6; 1.3 to 2.9. Gaps of 4.5 to 6.6 s | Chosen |
| The same, with a peer timeout of 1 s (at least 0.33 s of silence), to act within the first pause | 1.8 to 1.9; 1.5 to 1.6, at normal gaps of 7 to 16 s | No visible gain. Links flapped, and a healthy node timed out |
| A deadline per awaited neighbor | [Built later](#a-deadline-per-awaited-neighbor) | It leaves healthy subtrees below slow relays, the root on the slow node, and waves queuing there. Suspension reuses the repair after a crash for all three |

Suspension costs the first pause plus a crash, so it cannot beat a crash's ratio. A cluster with half of its members on
the node pauses, as with a slow disk; the alternative makes every cluster wait.

Wrong guesses:

- **Each peer decides alone.** A busy peer kept its link, stayed below the slow proposer, and 4 clusters paused.
  Now one suspension makes the node leave all its links.
- **Any loss of 70% of a second is starvation.** Ten processes on one core caused no suspension, which looked safe. But
  on 32 oversubscribed cores, 3 nodes logged 74 suspensions in 575 epochs, since run queues are uneven for seconds.
  With run-queue time counted only over 20 s, and a peer 3 times as fast, there were none in 362 epochs.
- **A peer with 30% of its CPU time may suspend.** That suspended nodes at the onset of an even load (unit test). With 50%,
  a fleet on a machine that is over twice oversubscribed waits for its slow node.
- **The write timeout gives the epoch time.** It includes a backoff, and detection took 2 to 3 s.
- **Resume at once.** The node then joined 1 s into a collect wave, which took 4.6 s instead of 3. It now returns at an epoch.

## Kills and returns

A second design flushed the collect wave at 1.1 times the second longest of the last 8. Its ratios (kill 0.9 to 1.0, return
0.4 to 0.9, crash loop 1.5 to 2.2, proposer 1.1 to 1.4) came with normal gaps of 2 to 11 s, and are within the noise of the
[default's](#gaps-between-versions). It discards the updates of whichever healthy node is last, so it was not kept.

## A deadline per awaited neighbor

`experiments/neighbor_deadline.py` makes a relay stop waiting for a child on another node after 1.25 times that child's
longest of 4 recent replies. Suspension stays on. Measured at f303f76 with `benchmarks/runtime/version_gaps.py --seed 151`, each fault and design on its own
8-core machine, 20 trials each. Cells have the median and the worst ratio.

| Fault | Default (kept) | With deadlines | The default at 9d78f8b, on a shared machine |
|---|---|---|---|
| A node is killed | 1.25, 1.87 | 1.25, 1.77 | 1.3, 2.6 |
| It returns | 1.44, 2.79 | 1.37, 2.61 | 1.4, 2.2 |
| A node runs a tenth of the time | 1.48, 2.20 | 1.46, 2.22 | 1.4, 2.2 |
| The proposer's node is killed | 1.64, 3.11 | 1.67, 2.98 | 1.9, 2.8 |
| It returns | 1.38, 1.97 | 1.48, 1.92 | 1.3, 1.8 |
| A crash loop | 1.44, 2.77 | Not run | 1.7, 2.3 |
| The proposer's node runs a tenth of the time | 2.14, 6.3 (17 trials) | Not run | 1.8, 2.7 (8 trials) |
| None | 1.11, 2.98 | Not run | 1.1, 2.2 |

The deadline gains nothing, so it stays an experiment. A killed node's connections close at once, and suspension removes a slow one about as early as
the deadline would. Rounds also alternate between a short and a long one, so a deadline must allow for the long one.

What remains, from traces of shorter runs:

- A fault in a long round costs that round's 1.3 and a repeated wave. Churn stops the root in 1 round of 80, which costs the round so far.
- In simulations, a node that returns during a collect wave starts to train late, and the wave waits for it.
- From the ninth trial on, every second slow proposer gave a ratio of 3.9 to 6.3. The other trials all hit one node, whose recovery time had then
  doubled to 60 s. It was probably suspended again while the second node was slow, which left clusters without a majority. This is not confirmed.

## Figures at commit 07684d0f

### Suspension of a slow node

A node on stream links measures the time in which it has work and gets no CPU time. Pauses,
CPU quotas and competing processes cause that; a long computation does not.

| Step | Rule |
|---|---|
| The node is *starved* | It was paused for 70% of the last second, or of a quarter of an epoch if that is longer; or it lost 70% of the last 20 s in any way |
| A peer *suspends* it | The peer gets half of the CPU time that it asks for, and 3 times the node's share. So evenly loaded nodes are not suspended |
| Rounds go on without it | It leaves all its links, so nothing queues for it. The tree is repaired as after a crash, and a proposer on it is replaced |
| It returns | At the first epoch after 0.5 s without starvation. That time doubles, up to 60 s, with each relapse within 60 s. It is 0.5 s again if clusters that all trained without the node begin to pause |

Meanwhile its devices serve their last version, and report `paused` with `the node is slow`; their
forecasts are marked stale. It still takes readings and signed changes. Its peers log `suspending` and `resuming`.

A node that stays starved is resumed, and rounds wait for it:

| Condition | After | For |
|---|---|---|
| A peer sees no new epoch: the quorum or that peer's only path needs the node | 4 epoch times, at least 5 s | 3 epochs, at least 60 s |
| Some cluster gets no version, such as one with half of its members on the node | 60 s | 3 epochs |
| Otherwise | 900 s | 3 epochs |

Rounds always wait for a slow node before the first version, and if epochs are 60 s or more apart, as at the
default round interval. They also wait for a node that has a slower processor or more devices, but gets its CPU time.

### Gaps between versions

`python benchmarks/runtime/version_gaps.py` measures the longest gap between a cluster's saved versions over the mean
gap before the fault, on 5 real nodes with 20,000 devices, under churn and requests. Pass `--meshfl` twice to
alternate two installations. Measured with `--faults FAULT --seed 151`, each fleet on its own 8-core
virtual machine. The normal gap is 1.8 to 2.6 s. The targets apply to the worst trial, and none is met.

| Fault | Target | Median | Worst | Trials |
|---|---|---|---|---|
| None | | 1.1 | 3.0 | 20 |
| A node is killed; it returns | 1.5 | 1.3; 1.4 | 1.9; 2.8 | 20 |
| A crash loop | 1.5 | 1.4 | 2.8 | 20 |
| A node runs a tenth of the time | 1.5 | 1.5 | 2.2 | 20 |
| The proposer's node does | 1.5 | 2.1 | 6.3 | 17 |
| The proposer's node is killed; it returns | 2; 1.5 | 1.6; 1.4 | 3.1; 2.0 | 20 |

P1 to P4 held in each run of 20 trials. The run of 17 was stopped before its check. In it, one node had been slow so
often that it stayed suspended for up to 60 s after each fault, and the worst trials slowed a second node.

Under 5% churn alone, none of 1,000 simulated epochs of 200 devices skipped a version
(`python benchmarks/runtime/skipped_versions.py --link-profile wisun-150 --round-interval 900`).
