# Observing a run

## Problem

Progress, `--rounds`, reports and time to model all need the moment when 99% of connected devices
served a round. No device knows that, the observer must not be part of the protocol, and the same
figure has to come from one machine, from the simulator and from files of 1,000 machines.

## Options

| Option | Result |
|---|---|
| Poll each node's HTTP API | Not built. The nodes would visit every device per poll, the resolution would be the poll interval, and it works neither in the simulator nor afterwards |
| Use the proposer's wave counts | Not built. They count votes, not what devices serve |
| Read the histories that the checker needs anyway | Chosen. One observer serves all three cases, and the times are those at which the nodes recorded each event |

The cost: histories hold no cuts, pauses or reasons. The fault driver tells the observer of the
first two, and `up` asks the API for a reason only when a round is overdue.

## Cost of observing

Measured with `benchmarks/runtime/observer_cost.py`: CPU seconds per round at 400,000 devices, 4 million
links, 25 devices per entry and 1.25% churn. Three alternating runs of three rounds, on a machine
with a load average of about 35 on 32 cores, so the ranges are wide and overlap.

| Change | Median | Range |
|---|---|---|
| One structured array of device state; components from all links, once per epoch | 1.63 | 0.94 to 2.31 |
| One plain array per field | 1.23 | 0.77 to 2.16 |
| Also: components from every third link, then from the links between those components | 0.99 | 0.73 to 1.54 |

At 1,000,000 devices the first version took 4.3 to 5.4 s and the last 2.4 to 2.8 s (one run each).

## Definitions that could flatter the result

- A node that has not started counts as connected. Otherwise the fastest half of the nodes would set
  the time to model.
- A restarted device is excluded until it is confirmed, since it may not serve before then; at 1.25%
  churn per round, 99% would otherwise be out of reach. The exclusion ends after 3 rounds, so a device
  that never recovers stops the count.
- Time to model is the later of "served by 99%" and "reported saved". The gap was 1.8 s of 6.6 s at
  4,000 devices (measured) while the report waited for the next round's trial wave.

## Wrong guesses

- The fleet was assumed to have one round number. In the first demo, one of 8 clusters lost its
  majority with the killed node and again in the cut, and ended at round 14 while the others reached
  21. Progress looked stalled, and dividing bytes by 14 overstated traffic by half. Progress now
  names the clusters that skip an epoch, and bytes are divided by the epochs that produced a version.
- Training was expected to dominate a run. At 10,000 devices it took 29 s and evaluation on one core
  68 s (measured). Evaluation now uses several processes, and the error curve uses 400 devices.
- With `--replay`, the first reports scored readings that devices had meanwhile trained on. The
  held-out range now starts after the last revealed step.
- The demo was to audit privacy too. A run of its size captured 312 MB, and the audit took 132 s
  (measured), so the demo checks P1 to P4 and leaves P5 to `meshfl audit`.

## Figures at commit 07684d0f

Measured with 400,000 devices, where a mock server stands in for 1,000 nodes, in headless Chromium
without a GPU, on a shared 32-core machine:

```sh
meshfl generate fleet --devices 400000
python benchmarks/runtime/observers.py fleet --nodes 1000
```

| Operation | Time |
|---|---|
| `meshfl status` | 1.9 to 3.1 s; 0.7 to 1.0 s with `--nodes 32` |
| From `meshfl dashboard` to the first map | 3.7 to 5.6 s |
| One frame while zooming | 28 ms median, 43 ms at most |
