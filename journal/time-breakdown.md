# Where the time goes

**Problem.** Histories say when a wave ended, but not whether the nodes computed or waited meanwhile. `benchmarks/time_breakdown/` therefore runs each node with a
trace of its event loop. In three alternating runs, time to model was 11.4 s with the trace and 11.7 s without. [The simulated radio](radio-time-breakdown.md) has its own table.

All figures are measured, with 400,000 devices, 5% churn an hour and default settings. **Only 500 of the 1,000 machines were available**, so each hosts 800 devices.
Their traffic is tunneled, their processors differ by up to a factor of 2, and their clocks by tens of milliseconds.

```sh
python benchmarks/time_to_model.py --devices 400000 --nodes 32 --seed 701 --rounds 7 --fault kill --fault-target proposer --trace
python -m benchmarks.many_machines.analyze runs/churn results    # after the commands in many-machines.md
```

## The table

A node has finished a wave when it has sent its last answer. *Compute* is the protocol and the learning. *Send* is sockets, TLS, codecs and HTTP; in the first phase, it is imports
and opening the store. *Disk* is idle time during a write. A node waits for a *core*, for the wave's *request*, or for *replies*, which includes the time after its own answer.
The shares cover the time until 90% had finished. The rows of a regular round are medians over its rounds.

| Phase | Seconds | Limit | 50% / 90% / all finished, s | Compute / send / disk, % | Waiting for core / request / replies, % | Why the last were last |
|---|---|---|---|---|---|---|
| **32 cores, commit cfe2781f: time to model** | **11.4** | **4.7** | | | | |
| Start | 0.85 | | 0.76 / 0.83 / 0.85 | 0 / 96 / 0 | 2 / 0 / 3 | No tail |
| Signatures and survey | 6.58 | | 5.81 / 6.09 / 6.58 | 82 / 9 / 0 | 1 / 0 / 8 | They wait for the nodes below them. The busiest node has 1.08 times the mean work |
| Propose the partition | 0.66 | | 0.59 / 0.63 / 0.66 | 73 / 5 / 0 | 5 / 3 / 13 | No tail |
| Collect | 1.96 | | 1.71 / 1.81 / 1.96 | 75 / 6 / 0 | 4 / 1 / 13 | They wait for the nodes below them |
| Validation; propose | 0.09; 0.50 | | 0.47 / 0.49 / 0.50 | 76 / 10 / 0 | 8 / 5 / 1 | No tail |
| Commit and serve | 1.64 | | 0.62 / 0.79 / 1.64 | 67 / 16 / 1 | 5 / 11 / 0 | The next collect wave competes with the commit |
| **32 cores: regular round** | **3.3** | **2.1** | | | | |
| Collect | 2.14 | | 1.85 / 2.07 / 2.14 | 62 / 11 / 3 | 5 / 4 / 13 | The busiest node has 1.15 times the mean work |
| Validation | 0.22 | | 0.02 / 0.19 / 0.22 | 14 / 11 / 10 | 4 / 0 / 59 | More work: a few nodes score all candidates |
| Propose | 0.62 | | 0.60 / 0.62 / 0.62 | 75 / 12 / 1 | 6 / 4 / 2 | No tail |
| **32 cores: the proposer's node is killed (worst of 3)** | **13.1** | **2.5** | | | | |
| A census by an elected root | 8.65 | | 8.26 / 8.51 / 8.65 | 77 / 7 / 0 | 1 / 1 / 13 | A fault: every node computes 7 s, as trees form and dissolve |
| **500 machines, commit 300de381: time to model** | **3.9** | **0.4** | | | | |
| Start | 1.71 | | 0.60 / 0.81 / 1.71 | 13 / 75 / 0 | 4 / 9 / 1 | Slower machines: equal work takes them 1.4 times the CPU time |
| Survey, after an attempt of 0.26 s | 0.62 | | 0.16 / 0.30 / 0.62 | 23 / 6 / 2 | 7 / 12 / 51 | They wait for the nodes below them |
| Propose the partition | 0.45 | | 0.15 / 0.36 / 0.45 | 9 / 5 / 2 | 5 / 20 / 61 | 1.4 times the CPU time, and a request 0.09 s later |
| Collect | 0.64 | | 0.17 / 0.33 / 0.64 | 21 / 6 / 0 | 3 / 14 / 56 | They wait for the nodes below them |
| Validation; propose | 0.10; 0.16 | | 0.13 / 0.15 / 0.16 | 21 / 8 / 1 | 5 / 38 / 28 | No tail |
| Commit and serve | 0.30 | | 0.07 / 0.11 / 0.30 | 36 / 11 / 2 | 9 / 38 / 4 | 1.3 times the CPU time |
| **500 machines: regular round** | **1.6** | **0.3** | | | | |
| Collect | 0.92 | | 0.69 / 0.82 / 0.92 | 12 / 7 / 1 | 3 / 10 / 59 | More work: the root's machine computes 0.67 s, and the mean 0.15 s |
| Validation | 0.29 | | 0.00 / 0.05 / 0.29 | 2 / 5 / 0 | 1 / 0 / 86 | More work: one machine scores for up to 0.7 s |
| Propose | 0.19 | | 0.16 / 0.19 / 0.19 | 19 / 8 / 1 | 6 / 35 / 29 | No tail |
| **500 machines, commit fac45644: regular round** | **1.6** | **0.3** | | | | |
| Collect | 0.95 | | 0.67 / 0.81 / 0.95 | 12 / 7 / 1 | 4 / 6 / 69 | Slower machines: the same few take 3 times the mean CPU time, and wait up to 0.5 s for their core |
| Validation; propose | 0.31; 0.20 | | 0.17 / 0.20 / 0.20 | 18 / 8 / 1 | 7 / 35 / 30 | As before |

A forecast request during the runs on 32 cores took 19 ms at p50, and 51 to 69 ms at p99. On 500 machines, the slowest of 48,468 took 0.21 s.

**The limits** are computed.

- Time to model on 32 cores: each core generates readings and signatures for 12,500 devices, and runs two epochs, which takes 4.7 s at the least.
- A round on 32 cores: the nodes' mean CPU time, as if nobody waited. That is the limit of this implementation; [compiled arrays](device-cpu.md#arrays-with-a-compiled-kernel) ran one wave 27 times as fast.
  A failover adds one beacon per device, at about 30 µs.
- 500 machines: that CPU time divided among them, 0.30 s and 0.22 s, plus 9 or 5 traversals of 13 machine hops at 1 ms. The time to model starts when the first node is up.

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

- **32 cores, 2.4 times the limit.** The nodes compute or send for about 85% of the time, and the tails are short. Only less work per device helps. The signatures take 3.3 s of the survey, and the
  protocol's objects nearly all of the rest. Compiled arrays would replace most of 12,000 lines.
- **500 machines, 10 and 5 times the limit.** The machines wait for 70% of a round. Each collect wave waits for its slowest machine, and the start waits 0.9 s beyond the 90%. Closing a collect wave
  without the last machines would remove that tail, but their devices would miss the round, and their restarted ones would stay unconfirmed. That was not built.
- **Validation** runs on the few machines next to the root, while all others wait. It takes a fifth of a round on 500 machines, and up to 4.2 s when its first samples fail.
  On 32 cores, it makes the fourth round of some fleets as slow as a failover: with seed 829, one validation wave took up to 3 s, also at cfe2781f.
