# A deterministic simulator on many cores

## Problem

400,000 devices on radio must simulate in 20 minutes, and one seed must give one trace. One core is
not enough: the bootstrap and 3 rounds of 40,000 devices take 290 to 340 CPU-seconds (measured), so
the full size needs about 50 minutes (computed).

## Decision

Nodes run in worker processes, in windows of one hop latency. Each node has its own random
generator and event queue, and events are ordered by (time, source, sequence number). The fault
injector runs between windows. A single process uses the same windows, so there is one code path.

Computation is charged at fixed costs. Measured CPU time would follow the code more closely, but
would make a trace irreproducible. The first guesses (signature 1,000 µs, update 300 µs, score
100 µs) were each off by a factor of about 2; batches of 40 measured 340, 500 and 240 µs.

A message is charged to the radio queues of both its sender and its receiver. Reserving a common
free slot on both radios was considered and not built: a reservation in the future blocks the idle
time before it, and such blocking would spread from link to link. The chosen model conserves each
radio's capacity, but is optimistic about the latency of a burst.

## Measurements

40,000 devices, `wisun-150`, 5% churn, bootstrap and 3 rounds, on 10 workers of a shared, fully
loaded 32-core machine. One run each, and the protocol changed slightly between the rows. The
critical path is computed from each node's measured CPU time in each window.

| Variant | Node CPU | Controller CPU | History entries | Critical path on 32 workers |
|---|---|---|---|---|
| 100 nodes | 340 s | 13.2 s | 449,000 | 46 s |
| 100 nodes, equal events grouped per window (chosen) | 291 s | 9.8 s | 272,000 | 39 s |
| 400 nodes, grouped | 395 s | 12.0 s | 436,000 | 36 s |

- Grouping was expected to leave a fifth of the entries. It left 60%: few devices of one node
  report the same event within 65 ms.
- Smaller nodes balance better (speedup 11.0 against 7.4), but more messages cross nodes, and the
  critical path hardly moves.
- Learning kernels take 57% of a profile at 2,000 devices, and the simulator's own code under 10%.
  On radio, devices train at different times, so batches have one device: an update then costs
  1,030 to 1,640 µs instead of 360 to 500 µs. Computing updates ahead in batches would recover that,
  but concentrates the work in single windows. It was not built.

## With the link layer

The link layer raised a run of 400,000 devices to about 20 minutes on a shared machine. At 20,000
devices, the bootstrap and 4 rounds cost 15.4 ms of CPU time per device, for 47 messages. The machine
is bound by memory latency: following a pointer takes 14 ns within the L2 cache and 200 to 900 ns
beyond it (measured), and a worker's devices never fit.

| Change | By itself | Kept |
|---|---|---|
| Updates prefetched in batches, for the devices of a node that the partition puts in one cluster | 6,000 devices, 2 rounds: 55.2 to 44.5 CPU-seconds, with an identical history | Yes |
| Nodes assigned to workers round-robin by tree depth, instead of at random | Speedup of 50 nodes on 4, 8 and 16 workers: 2.9, 4.9 and 6.5 to 3.3, 5.4 and 7.8 (computed from measured windows) | Yes |
| Prefetching also for requests of several devices, which one group commit releases together; in-order packets bypass the reorder buffer; `compact_update` in 7 µs instead of 25 | Together, 3,000 devices, 3 rounds: 25.6 to 21.9 CPU-seconds, with an identical history | Yes |
| The controller decodes and publishes a window's entries while the workers run the next | Takes 0.1 ms per device off the critical path: 40 s at 400,000 (computed from a profile) | From 10,000 devices |
| A greedy assignment that knows each window's measured cost | 3.3, 5.4 and 7.9: no better | No |
| Workers up to 4 windows apart, instead of in lockstep | At most 2% to 9% more speedup (computed by merging windows). A node stays busy for many windows | Not built |
| Rebuilding the heap of link deadlines instead of popping obsolete entries | 2% less CPU time | No: too little |
| Slices of 1 or 4 ms instead of 20 µs, so that events share them | 1% or 5% less CPU time, and another history | No: it distorts the figures |
| A short path for slices that concern only the link layer | 2% less CPU time, where a profile promised 9% | No |
| Nodes of 100 devices instead of 400 | 21% more CPU time | No |
| Transparent huge pages for the interpreter's heap | A pointer chase gains 35%; the simulation took 48.8 s instead of 44.5 | No |

**Wrong guess: that garbage collection was harmless,** at 0.4% of the workers' time with 5,000 devices
each and 2.5% with 33,000. But each worker paused at another moment, for up to 1.5 s, while all others
waited. So the pauses add up: about 80 s on 32 workers at 400,000 devices (computed). The workers now
collect together, for 1% of the wall time.

Twice as many workers as cores would let the kernel balance them, for 11% less time in the windows
(computed), but would double the controller's pipe traffic. It was not adopted.

Afterwards the profile is flat: link layer and packet exchange 31%, kernels 14%, and no function over 7%.

**The costs were too low on radio.** They came from batches, but a field device computes alone and pays
NumPy's overhead itself: 1.1 ms for a signature, 1.05 for an update and 0.6 for a score, against the 0.4,
0.5 and 0.25 charged. Each cost now has a part per call and a part per device.

**The target of 240 s for 3 rounds at 400,000 devices is not shown to be met.** Before the workers
collected garbage together, three runs on a quiet machine with 32 cores had not finished round 1 after
190 s and up to 3,270 CPU-seconds. Afterwards, 50,000 devices took 11.6 ms of CPU time each for 3 rounds
(measured). A quarter of that lies between the bursts of the waves, and grows with their duration. That
gives about 15 ms at 400,000 devices, and 300 to 350 s at a speedup of 21 (computed).

## 400,000 devices with the link layer

Three rounds on `wisun-150` and 32 quiet cores, alternating: 221.8, 214.3 and 215.5 s at c614342, against
214.7, 202.7 and 197.0 s at d512fb0, which has no link layer and kept no history. CPU time is 1.59 times as
high. The estimate of 300 to 350 s was too high, probably because the tree has since dropped most probes.

`radio.py --devices 400000 --intervals 1 --seed 7` gave 387 s to a model and a round of 151 s at b0a3bb8.
With seed 0, c614342 serves round 1 after 306 s. On `wisun-50`, two runs were stopped before 99% served round 1:
145a6a5 at 3,300 s, and 5144f5f at 1,780 s. The cause is not diagnosed.
