# Weather travels by zone, on the tree

**Problem.** Each device needs about 280 bytes of signed weather every few hours, and 28 days of it once. The budget is 30 kB a day, whatever the fleet's size.
The rows must expire, so the chain of signed changes cannot carry them.

## Options

| Option | Cost | Outcome |
|---|---|---|
| Flood all zones | At least 1.5 kB per zone and day for every device (computed): over the budget from 20 zones on | Rejected |
| Copy all zones to each region's root | Each region carries all zones along a path, so the mean grows with the fleet | Rejected |
| A tree of its own, from the gateway | A lost link needs a new flood, or sequence numbers and timers against loops | Rejected |
| One signed packet per zone, with its whole history | About 4 kB an issue (computed) | Rejected |
| Flood a notice, and request each zone along the existing tree | Mean 5 to 9 kB a day (simulated) | Chosen |

The request goes to the parent unless a child has announced a route, so only the path from the gateway to the root holds routing state, and the tree's repair is the
route's repair. Across borders, the number of crossings to a gateway only falls within a publication, which rules out loops. A region that has lost all borders
toward the gateway therefore waits for the next publication, even if a detour exists.

The relay is part of the device, not of the transport like the exchange of signed changes. It thereby uses the link layer's fragments, retries and byte counts, in both drivers.

## Details that mattered

- **A zone's state is one number,** the publication up to which its log is complete. Relays keep no history: a new relay on the gateway's path would otherwise fetch 17 kB for each zone.
- **Retention is a function of the set of issues.** A first-of-each-half-day rule halves the history, and lets a file and the mesh give equal forecasts.
- **Replies are paced at 2 kB/s.** The history of 169 zones is 3.5 MB on the busiest link, which would hold up a wave for over 3 minutes at 150 kbit/s (computed).
- **A gateway's grant names the node.** Otherwise anyone with the read token could replay an announcement to a node without the issues, whose empty replies would make devices skip them.
- **Rows that failed to be written wait for the next change.** Retrying megabytes of weather in each group commit would keep a nearly full disk from storing votes.
- **Border links now report that they went down or came up,** and a device that waits on one probes it. No wave crosses a border, so nothing else notices a lost request.

## Under churn

With 1,000 devices, 5% restarts an hour and rounds every 15 minutes, all running devices had an issue within 15 minutes, also on `wisun-150-flapping`. Replies stayed at 1.3 to 2.0 per device.
Notices did not: each change of parent repeats one. In 6 hours, a device sent 3 on steady links and 22 on flapping ones. The guess was that half came from parents, which answered a
child's first beacon. Waiting for the child's first wave reply saved only a tenth. The remaining 80 a day are 7 kB without packet headers, and are sent together with a beacon.

## The miss

The mean meets the budget, but 1 to 4% of the devices exceed it. A relay with 20 children sends 20 replies. And one gateway must send every zone once, so its cost, and that of
the paths from it, grows with the number of zones under any design. Those paths raise the mean from 5.4 to 7.2 kB between 2,000 and 20,000 devices with zones of 120.
The first day's history adds a mean of 27 to 43 kB, once.

## Figures at commit 07684d0f

Bytes sent per device, simulated on `wisun-150` with four issues a day and one gateway in a corner. The target is 30 kB a day.

```sh
python benchmarks/radio/weather_traffic.py --devices 20000 --zones-per-axis 13
```

| Devices, zones | Mean a day | 99th percentile | Maximum | Devices over 30 kB | An issue reaches all in | 28 days of history, once |
|---|---|---|---|---|---|---|
| 2,000, 16 | 5.4 kB | 31 kB | 57 kB | 1.1% | 15 s | 27 kB in 5 min |
| 2,000, 64 | 7.3 kB | 76 kB | 152 kB | 3.0% | 20 s | 43 kB in 13 min |
| 2,000 in 8 regions, 16 | 8.8 kB | 40 kB | 63 kB | 4.0% | 5 s | 35 kB in 4 min |
| 20,000, 169 | 7.2 kB | 50 kB | 370 kB | 2.5% | 40 s | 41 kB in 31 min |

The devices over the target have many children, or lie on the paths from the gateway, which itself sends about 1.5 kB per zone and day. A gateway in each region
divides that load. Each run of the command costs a device 1.4 to 2.2 kB on average, so publish at most every 2 hours. Flapping links add about 7 kB a day of repeated notices.

Measured once on a busy Intel Xeon machine, with `python benchmarks/runtime/weather_nodes.py --zones N` and the benchmark of accuracy:

| Operation | Cost |
|---|---|
| The command with one issue, for 16 / 1,024 zones | 0.8 s / 1.4 s |
| The same with 28 days of issues | 1.3 s / 25 s, for 6.8 million rows |
| A forecast alone in its zone, at 4 / 96 leads | 1.4 ms / 2.3 ms more |
| Each of many forecasts of one zone | 0.2 ms / 0.5 ms more |
| Peak memory of a one-device node | About 1 MB more |
