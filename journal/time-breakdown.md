# Where the time goes

**Problem.** Histories say when a wave ended, but not whether the nodes computed or waited meanwhile. `benchmarks/time_breakdown/` therefore runs each node with a
trace of its event loop. In three alternating runs, time to model was 11.4 s with the trace and 11.7 s without. [The simulated radio](radio-time-breakdown.md) has its own table.

All figures are measured, with 400,000 devices unless stated, 5% churn an hour and default settings. **Only 500 of the 1,000 machines were available**, so each of those hosts 800 devices.
Their traffic is tunneled, their processors differ by up to a factor of 2, and their clocks by tens of milliseconds.

```sh
python benchmarks/time_to_model.py --devices 400000 --nodes 32 --seed 853 --rounds 8 --sample 100 --fault kill --fault-target proposer --trace
python -m benchmarks.many_machines.analyze runs/churn results    # after the commands in many-machines.md
```

## The table

A node has finished a wave when it has sent its last answer. *Compute* is the protocol and the learning. *Send* is sockets, TLS, codecs and HTTP; in the first phase, it is imports
and opening the store. *Disk* is idle time during a write. A node waits for a *core*, for the wave's *request*, or for *replies*, which includes the time after its own answer.
The shares cover the time until 90% had finished. The rows of a regular round are medians over its rounds.

| Phase | Seconds | Limit | 50% / 90% / all finished, s | Compute / send / disk, % | Waiting for core / request / replies, % | Why the last were last |
|---|---|---|---|---|---|---|
| **32 cores, commit 0bb837b4: time to model (median of 3)** | **13.3** | **4.7** | | | | |
| Start | 1.86 | | 1.50 / 1.61 / 1.86 | 0 / 97 / 0 | 1 / 0 / 2 | No tail |
| Signatures and survey | 6.82 | | 5.84 / 6.15 / 6.82 | 86 / 6 / 0 | 1 / 0 / 7 | They wait for the nodes below them. The busiest node has 1.06 times the mean work |
| Choice | 0.93 | | 0.80 / 0.88 / 0.93 | 83 / 1 / 0 | 1 / 0 / 15 | No tail |
| Propose the partition | 0.58 | | 0.57 / 0.58 / 0.58 | 77 / 6 / 0 | 7 / 5 / 4 | No tail |
| Commit and collect | 1.62 | | 1.25 / 1.58 / 1.62 | 68 / 6 / 0 | 3 / 2 / 23 | They wait for the nodes below them |
| Validation; propose | 0.13; 0.52 | | 0.50 / 0.52 / 0.52 | 75 / 10 / 0 | 9 / 5 / 1 | No tail |
| Commit and serve | 0.96 | | 0.60 / 0.79 / 0.96 | 72 / 16 / 1 | 4 / 6 / 2 | The next collect wave competes with the commit |
| **32 cores: regular round (the same run)** | **3.1** | **2.1** | | | | |
| Commit and collect | 1.94 | | 1.69 / 1.86 / 1.94 | 63 / 12 / 3 | 5 / 3 / 14 | The busiest node has 1.16 times the mean work |
| Validation | 0.23 | | 0.00 / 0.19 / 0.23 | 17 / 11 / 10 | 4 / 0 / 55 | More work: three nodes score all candidates |
| Propose | 0.68 | | 0.66 / 0.67 / 0.68 | 74 / 12 / 1 | 6 / 6 / 1 | No tail |
| **32 cores: the proposer's node is killed (median of 3)** | **7.1** | **4.5** | | | | |
| Commit, the lost collect wave, and the standby's | 5.46 | | 5.24 / 5.41 / 5.46 | 49 / 10 / 5 | 4 / 14 / 18 | A fault: each node computes 3.2 s instead of 1.5 s, and the far fragments join late |
| Validation | 0.72 | | 0.41 / 0.71 / 0.72 | 17 / 8 / 9 | 4 / 0 / 62 | More work: one node computes 0.6 s |
| Propose | 0.73 | | 0.71 / 0.73 / 0.73 | 65 / 9 / 2 | 5 / 17 / 2 | No tail |
| **40 machines, commit f0b0b1c1: time to model (median of 3)** | **14.3** | **8.8** | | | | |
| Start | 1.32 | | 0.87 / 1.07 / 1.32 | 2 / 91 / 0 | 2 / 0 / 5 | No tail |
| Signatures and survey | 7.30 | | 4.68 / 6.11 / 7.30 | 61 / 6 / 0 | 3 / 0 / 30 | Slower machines: equal work takes the slowest 6.5 s, and the mean 4.2 s |
| Choice; propose the partition | 0.98; 0.57 | | 0.73 / 0.90 / 0.98 | 63 / 5 / 0 | 2 / 1 / 30 | No tail |
| Commit and collect | 2.04 | | 1.12 / 1.37 / 2.04 | 62 / 8 / 0 | 5 / 4 / 21 | 1.3 times the CPU time |
| Validation; propose | 0.17; 0.45 | | 0.43 / 0.45 / 0.45 | 72 / 11 / 0 | 8 / 7 / 2 | No tail |
| Commit and serve | 1.44 | | 0.50 / 0.82 / 1.44 | 61 / 14 / 0 | 8 / 12 / 3 | 1.2 times the CPU time |
| **40 machines: mean round (the same run)** | **3.8** | **1.9** | | | | |
| Commit and collect | 2.41 | | 1.87 / 2.33 / 2.41 | 44 / 11 / 1 | 7 / 8 / 31 | They wait for the nodes below them. The busiest computes 1.8 s, and the mean 1.3 s |
| Validation | 0.54 | | 0.04 / 0.38 / 0.54 | 13 / 10 / 2 | 5 / 2 / 67 | More work: a node computes up to 0.34 s |
| Propose | 0.57 | | 0.54 / 0.56 / 0.57 | 68 / 11 / 0 | 8 / 8 / 3 | No tail |
| **40 machines, 4,000,000 devices: time to model** | **117** | **79** | | | | |
| Start | 4.8 | | 2.5 / 3.4 / 4.8 | 0 / 83 / 0 | 2 / 0 / 15 | One node started 2 s late |
| Signatures and survey | 67.2 | | 46.3 / 58.1 / 67.2 | 66 / 9 / 0 | 3 / 0 / 21 | Slower machines: the slowest computes 57 s, and the mean 45 s |
| Choice; propose the partition | 10.8; 4.9 | | 6.2 / 8.2 / 10.8 | 69 / 4 / 0 | 3 / 0 / 24 | 1.2 times the CPU time |
| Commit and collect | 15.2 | | 13.0 / 14.3 / 15.2 | 61 / 7 / 0 | 4 / 18 / 10 | The busiest computes 13 s, and the mean 10 s |
| Validation; propose | 0.6; 3.6 | | 3.6 / 3.6 / 3.6 | 77 / 12 / 0 | 7 / 3 / 2 | No tail |
| Commit and serve | 10.2 | | 5.9 / 9.4 / 10.2 | 52 / 15 / 0 | 6 / 24 / 4 | No tail |
| **500 machines, bc040796 with the fix of P4: time to model (better of 2)** | **4.5** | **1.6** | | | | |
| Start | 1.47 | | 0.69 / 0.88 / 1.47 | 11 / 78 / 0 | 2 / 5 / 5 | Slower machines: 1.2 times the CPU time |
| Survey, after an attempt of 0.59 s | 0.56 | | 0.16 / 0.28 / 0.56 | 29 / 4 / 0 | 2 / 12 / 53 | They wait for the nodes below them |
| Choice; propose the partition | 0.30; 0.27 | | 0.10 / 0.17 / 0.30 | 27 / 4 / 0 | 2 / 0 / 67 | 1.2 times the CPU time |
| Commit and collect | 0.43 | | 0.16 / 0.24 / 0.43 | 29 / 7 / 1 | 4 / 18 / 41 | They wait for the nodes below them |
| Validation; propose | 0.12; 0.13 | | 0.12 / 0.13 / 0.13 | 26 / 7 / 1 | 5 / 41 / 20 | No tail |
| Commit and serve | 0.62 | | 0.07 / 0.11 / 0.62 | 38 / 12 / 2 | 8 / 37 / 3 | 1.2 times the CPU time; the tail was not traced |
| **500 machines: regular round (the same run)** | **1.05** | **0.3** | | | | |
| Commit and collect | 0.58 | | 0.47 / 0.57 / 0.58 | 17 / 8 / 2 | 4 / 7 / 61 | They wait for the nodes below them. The busiest computes 0.38 s, and the mean 0.14 s |
| Validation | 0.17 | | 0.08 / 0.16 / 0.17 | 4 / 7 / 1 | 2 / 1 / 81 | More work: a node computes up to 0.13 s |
| Propose | 0.17 | | 0.16 / 0.17 / 0.17 | 23 / 8 / 1 | 5 / 39 / 22 | No tail |

On 32 cores, a forecast request took 20 to 22 ms at p50, and 51 to 73 ms at p99; 4 to 7 of about 1,100 failed in each run with a kill. On 500 machines, the slowest of 33,756 in a run without faults took 0.43 s.

**The limits** are computed.

- Time to model on 32 cores: each core generates readings and signatures for 12,500 devices, and runs two epochs, which takes 4.7 s at the least.
- A round on 32 cores: the nodes' mean CPU time, as if nobody waited. That is the limit of this implementation; [compiled arrays](device-cpu.md#arrays-with-a-compiled-kernel) ran one wave 27 times as fast.
  A failover adds the 2 s of the round before the kill, and one beacon per device, at about 30 µs.
- 40 and 500 machines: the nodes' mean CPU time, which for time to model includes loading the program. On 500, a round adds 5 traversals of 13 machine hops at 1 ms.
  Time to model starts with the first process. The earlier 3.9 s on 500 machines started when the first node was up, and had no choice wave.

## Since release 0.5.0, on 32 cores

Cells have the median and the range of three runs, which alternated with those of the other commit. All passed P1 to P4 and the accuracy gate.

**What the bug fixes cost**, with `--seed 701 --rounds 4 --sample 20`, and without a fault or a trace:

| Figure | 0.5.0 | 86f8b202 |
|---|---|---|
| Time to model | 12.5 s (11.9 to 13.4) | 13.7 s (13.5 to 14.1) |
| Round, p50 | 3.2 s (3.2 to 3.3) | 3.1 s (3.1 to 3.1) |
| Bytes per device and round | 4.8 kB (4.8 to 4.8) | 4.3 kB (4.2 to 4.4) |
| Memory per device | 17.9 kB | 18.0 kB |

The [choice wave](first-choice-wave.md) takes 1.4 to 1.5 s, and explains the whole difference. My first comparison was invalid: traced nodes of 0.5.0 need `OPENBLAS_NUM_THREADS=1`,
and without it their survey took over 26 s.

**What the later changes gain**, with the command at the top:

| Figure | Target | 86f8b202 | 0bb837b4 |
|---|---|---|---|
| Time to model | 9 s | 14.3 s (13.5 to 15.9) | 13.3 s (12.4 to 14.8) |
| Round, p50 | 2.4 s | 3.3 s (3.1 to 3.5) | 3.1 s (3.0 to 3.4) |
| The round in which the proposer's node is killed | 5 s | 8.2 s (8.0 to 10.4) | 7.1 s (6.3 to 7.7) |
| Its validation | | 2.5 s (2.2 to 2.7) | 0.7 s (0.6 to 1.1) |
| Forecast, p99 | 50 ms | 291 ms (164 to 623) | 69 ms (51 to 73) |
| Bytes per device and round | | 3.3 kB (3.3 to 3.5) | 3.2 kB (3.1 to 3.6) |

All four targets are missed. The ranges of the first two rows overlap, and the first pair of runs shared its host, which gave both upper ends of time to model.

| Change | Its own gain |
|---|---|
| [Repairs and fetches overtake a wave](cold-start-cpu.md#each-change-by-itself) | From the decision until 99% serve: 1.3 to 0.75 s |
| A device computes its choice once | The choice wave's CPU time per node: 1.11 to 0.81 s |
| Fewer passes over a signature's readings | 0.98 of the signatures' time |
| [Three nodes share a validation's sample, and a repetition keeps its losses](validation.md#validation-on-large-nodes) | The validations of 9 rounds: 6.0 to 3.5 s. None is shown in the median round |
| [Updates and scores pause between their stages](forecast-latency.md) | Forecast p99: 100 to 133 ms, then 50 to 69 ms |
| [Initial timeouts grow with the node](bugs/large-node-surveys-twice.md) | None at this size. With 100,000 devices per node, one survey of 41 s instead of two of 57 s in all |
| [Two other ways to join the fragments](failover.md#the-far-fragments-join-late) after a kill | None in the simulator; not kept |

## What the table led to

| Finding | Change | Result |
|---|---|---|
| After the proposer's node is killed, the nodes are busy with trees that are then dissolved | [The orphans wait for the standby](failover.md#the-orphans-wait-for-the-standby) | The census is gone. No gain in the median is shown on real nodes |
| On 500 machines, the root's machine computed for over 1 s in 25 of 56 collect phases | Holder routes are roaring bitmaps on stream links | None of 53; its median fell from 0.67 to 0.32 s, and its maximum from 2.22 to 0.55 s. **The median round stayed at 1.6 s** |

Each repair that moves a node's archive sends the set of holders up every hop to the root, and each hop encoded it in Python, at 0.3 ms for 500 holders. I first blamed the member table and
the marker requests of restarted devices. A profile of the root's host in a simulation of 250 nodes showed 42% of its time in those routes. No run had shown this, since 32 nodes have 32 holders,
and the simulator charges the same time for each message. Sending one route per slice would also save the messages, but changes the protocol.

The second run had other machines, some of them much slower: 14 links timed out without a fault, against none in the first. So the two runs do not show what the change gains end to end.

## What stands in the way of twice the limit

- **Time to model on 32 cores, 2.8 times the limit.** The mean node computes for 11.3 of the 13.3 s, and the tails are short. Only less work per device helps, and [every part is flat](cold-start-cpu.md#what-stands-in-the-way).
  Compiled arrays would replace most of 12,000 lines.
- **A round on 32 cores, 1.5 times the limit.** The busiest node of each wave computes for 2.45 s in all, which alone exceeds the target of 2.4 s. Repair holds are not the cause: in a simulation of 16 nodes,
  all were idle for under 0.2 s at the end of a collect wave.
- **The round of a kill, 1.6 times the limit.** The mean node computes for 3.5 to 4.5 s of it, since the kill discards a nearly complete collect wave. Most of the rest is probably the wait for the far fragments. Meeting 5 s needs a shorter regular round.
- **40 machines, 1.6 and 2.0 times the limit; with 4,000,000 devices, 1.5 times.** The targets of 1.3 s and 60 s lie below these machines' CPU time. The slowest machine's signatures end the survey, and
  devices cannot move to a faster one. In a round, the busiest node of each wave computes for 2.6 s in all.
- **500 machines, 2.8 and 3.5 times the limit.** The machines wait for 70% of a round. Each collect wave waits for its slowest machine, and the start waits 0.6 s beyond the 90%. Closing a collect wave
  without the last machines would remove that tail, but their devices would miss the round, and their restarted ones would stay unconfirmed. That was not built.
- **Validation** runs on three machines next to the root, while all others wait. On 32 cores it takes 0.2 s, and up to 1.1 s if clusters have new adapters. On 40 slower machines it takes 0.5 s.
