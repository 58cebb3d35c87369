# The simulator's speed on radio

## Problem

400,000 devices on 32 cores should run at 3 times real time until their first model, and at 5 times afterwards. They ran at under 1 in one log.
At 100,000 devices, a packet cost about 90 µs without its device's work, of which the host's checks in each slice, the link layer and the medium took most.

## Method

On a shared machine, the CPU time of one run varied by 30% with the load of its core's sibling. **Variants that run at the same time on one core**
(`taskset`) agree within 0.5%. All figures are measured that way, on `regional` with `restarts+surveyed` and seed 1, on two cores.
A sampling profiler in Python misled twice: it charges a cache miss to the next function call.

## Each change by itself

| Change | Devices | CPU time | Kept |
|---|---|---|---|
| A slice that reaches no device runs only the link layers, and the host's other checks are cheaper | 3,000 | −9% | Yes |
| Shorter paths in the link layer and the medium | 3,000 | −4% | Yes |
| A worker's devices share deflated and decoded messages | 3,000; 8,000 | −1%; −0.4% | Yes, for the many parts of a large fleet's proposals. That gain is not measured |
| A worker collapses its own heap to huge pages when it collects garbage | 12,500 | −9%, also when compiled | Yes. The [earlier result](simulator.md#with-the-link-layer) was probably noise |
| [The compiled build](compiled-build.md) | 4,000; 12,500 | −18%; −15% | Optional |
| zlib's state sized to the message | 3,000 | 0%, where a microbenchmark gave a fifth of the time | No |
| A device adds a link deadline to the heap only if it precedes its others | 8,000 | 0%, where the profile promised 8% | No |
| Separate heaps for near and distant deadlines | 8,000 | 0% | No |
| Interference drawn by geometric gaps, instead of once per neighbor | 8,000 | +1%, where the profile promised −4% | No |

The kept changes leave histories as they were. Together they give 0.78 of the CPU time, and 0.67 when compiled (computed).

## The controller and the barrier

These change no worker's CPU time. Their gain needs 32 idle cores, and is not measured.

- From 10,000 devices, the controller handles a window's entries during the next window, now also while a fault is pending. Churn kept that from ever
  applying. The controller takes 8 s of CPU time for the first three rounds of 100,000 devices.
- There, a fault no longer shortens a window, and so acts up to 65 ms late. A rollout over 30 minutes would have cut each second into 222 windows instead of 15.
- The worker that was slowest gets its request first, and is read last.

**Imbalance is the largest remaining loss.** A wave keeps few nodes busy. These shares of busy time are computed from each node's measured CPU time in each window,
at 100,000 devices. A wave's front grows with the square root of the fleet, so 400,000 devices on 32 cores should lie between the last two rows.

| Cores | One worker per core | Two, time-shared | Three | Bound for any assignment of nodes |
|---|---|---|---|---|
| 8 | 0.74 | | | 0.98 |
| 16 | 0.63 | 0.73 | 0.75 | 0.93 |
| 24 | 0.55 | 0.63 | 0.66 | |

So `--workers 64` on 32 cores may gain 15%, less the controller's additional pipes. It is not the default, since that is unmeasured. Windows of twice the length would gain 3%.

## Result

100,000 devices, compiled, 4 workers on a machine with a load of 46, 4.5 GB; one run:

| Period | Virtual time | Workers' CPU time | Per device |
|---|---|---|---|
| Until 99% serve a model | 220 s | 509 s | 5.1 ms |
| The next two rounds, back to back | 180 s | 369 s | 3.7 ms |
| One regular interval | 900 s | 233 s | 2.3 ms |

At 400,000 devices, the first model takes about 450 s, and the longer waves add probes. With 7 ms per device and workers that are 55% busy, that gives
2.8 times real time; 3 ms per regular interval give 13 times (computed). With 4.5 ms in 400 s, the two rounds after the first run at 4 times.
Regions do about the same work in less virtual time, so their factors are lower.

## Acknowledgments and probes

They were not reduced. Until the third round of 100,000 devices, before the member table was paced, 43% of the packets carried messages, 46% were acknowledgments, and 11% probes.

| Option | Why not |
|---|---|
| One acknowledgment for two parts of a long proposal | Relays forward parts more than 150 ms apart, so each was acknowledged. But the member table, the only long one, is now paced |
| A keepalive without an acknowledgment, instead of a probe | Both ends watch a link, so each would send one: two packets, as now |
| A longer delay of acknowledgments, or none for a final reply | [Both](link-layer.md#settings) [cost time](measured-links.md#acknowledgments-and-probes) |

## Against real nodes

`python -m benchmarks.radio_testbed.measure --devices 100 --simulate --seed S` at commit 7dc61fcf, on a machine with a load of 40 to 50. The cells are simulated over
measured values, one per run. Times exclude the start-up.

| Radio | Seeds | Time to model | Time to round 3 | Bytes to the model | Bytes to round 3 | Bytes of a regular interval, seed 5 |
|---|---|---|---|---|---|---|
| 150 kbit/s, 1% loss | 3, 4, 5 | 1.22, 1.01, 0.87 | 1.06, 0.86, 0.82 | 1.21, 1.13, 1.23 | 1.10, 1.08, 1.12 | 1.02 |
| With `--shadowing-db 6 --outage-share 0.25 --flapping-link-share 0.2` | 3, 4 | 0.95, 0.53 | 0.75, 0.88 | 0.99, 0.81 | 0.98, 0.94 | |
| 50 kbit/s, 10% loss | 3, 4, 5 | 0.86, 0.88, 1.11 | 0.94, 0.93, 1.03 | 0.62, 0.79, 0.75 | 0.67, 0.84, 0.76 | 1.04 |

Five earlier runs at commit 034073e7, with bursts in the simulator, had times of 0.81 to 1.39, and bytes of 1.04 to 1.12 at 150 kbit/s and 0.66 to 0.78 at 50 kbit/s until round 3.

**The comparison was unfair on the slow radio.** The testbed loses each frame independently, whereas half of the simulator's loss comes in bursts, which
[link samples](measured-links.md) mostly miss. Independent loss raises the simulated bytes until the first model from 40 to 51 kB (means of 8 runs), and the comparison now uses it.
Simulated runs then range from 43 to 63 kB, and real ones from 58 to 77 kB. The rest of that gap is not traced. In the simulator, a device sends 73 to 109 echoes there.
With an earlier release, which sampled no links, 250 real nodes needed 20 kB.
