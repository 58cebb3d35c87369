# The spanning tree and its repair

This describes release 0.1.0. The [sparse tree](sparse-tree.md) replaced its flood, depths and leases.

## Problem

At 400,000 devices and 1.25% churn per round, a path to the root loses about 2 relays each round.
Sums must count each update at most once, and a wave must still know when it is complete.

## Choices

- **A persistent tree, not a flood per wave.** A flood is 20 messages per device: 47 to 57 µs against 24
  to 28 µs for a census on the tree (measured, one process), and about 800 bytes (computed).
- **Fixed depths.** Any neighbor that is earlier in (depth, index) order is a loop-free backup, so most
  repairs are one message. Link reversal handles the rest, limited to 2 raises per wave, because it counts
  to infinity in a partition. That limit doubles as the failure detector for the root.
- **Answers are sent at most once.** Resending after a parent change would need contributor sets on sums,
  and an overlap cannot be subtracted. A relay that dies loses only what it holds. A new wave collects
  from scratch, so a retry loses nothing.
- **Reopening.** A subtree that moves during a wave usually lands under a device that has already
  replied. Forwarding late sums as increments would make the trunk send its 8 sums many times. Instead a
  small non-final reply reopens the new path, while the old path holds for 12 hop times.
- **Provisioned election ranks**, not hashed priorities. A random root is 1.5 times as deep as the center
  on average (computed), and finding the center in the network costs two more traversals.

## Found by the fault campaign (simulated)

| Symptom | Cause | Fix |
|---|---|---|
| Two trees stayed apart for good (seed 302) | A lost beacon was never repeated. Wrong guess: that link-up beacons and rebuilds made repeats unnecessary | Every wave sends a beacon to the neighbors of unknown depth |
| A subtree fell 50 rounds behind with all links up (0.4% of seeds) | A lost join beacon, or a late duplicate that removed a live child | Serial numbers; the join repeats with backoff until a wave arrives |
| Leases of 26 hours (seed 591) | A clock jump during a wave entered the timeout estimate | A wave longer than its timeout is no measurement |
| A 60 s lease masked shorter ones | The timer was never moved earlier | It is, when it would fire half a lease late |
| 545 census waves per idle 15-minute round | The heartbeat followed the wave time, which is milliseconds on a LAN | Doubling intervals; a joining device wakes the root |

## Found on 100 machines

Nodes refused frames with subtree counts above 2^48, and one crashed. A device that raises its depth can
adopt a descendant. Inside one process, replies then circulate hundreds of times before the beacon that
breaks the loop returns from another machine, and the counts multiply. The campaign missed it, since it
checks promises and liveness only. A simulation with 10 ms between nodes reached 23 million for 600
devices. A device now drops the children that it has overtaken until they rejoin at a valid depth.

## Tried without gain

- **Delivering trunk and cross-node messages first**, so that a wave reaches all nodes before any has
  finished its own devices. Time to model at 400,000 devices on 32 nodes, alternating runs (measured):
  31.1, 34.3 and 41.2 s without; 31.7, 33.2 and 33.9 s with. The propose wave stayed at 1.7 s. It could also
  reorder a link's messages, so it was removed (commit `b0bb3a0` has it).
- **Shedding children by model load instead of a limit of 3** did not lower the busiest device by itself
  (7.1 against 6.9 times the mean at 8,000 devices, simulated). See `busiest-device.md`.
