# Overlapping faults on 1,152 nodes and at 400,000 devices

An independent test of the core wrote these questions before its runs.

1. Do P1 to P4 hold with over 1,024 real one-device `dtls` nodes, with radio delay and loss, when hundreds restart together, and when two faults overlap?
   Real one-device nodes have never run beyond 265, and most nodes of such a fleet are unnamed. 1,152 processes need about 110 GB and a start of 40 CPU minutes, which one machine of 32 cores lacks.
2. Do they hold for 400,000 devices at dcbb4a93 when faults overlap (slow or full disks with outages, cuts and blank disks)? Earlier runs at that size had one fault at a time, and preceded the newest fixes.

Planned: 36 machines of 2 cores (32 one-device nodes each), for about 30 minutes.

## Answer (dcbb4a93; 36 machines of 2 cores for 22 minutes, 26 core-hours; one run each)

**1. Yes.** 1,152 one-device `dtls` nodes, rounds of 15 s; each machine had 55 to 75 ms of delay, 2% loss and 2 Mbit/s for its 32 nodes. `verify --faults-end-time` passed (26 epochs, 189 versions).
An outside poller saw no falling version and no second model under one name. At its 15 s samples no serving device was over 1 round behind, and all nodes ended ready.

|Fault|Next version|
|-|-|
|First start|53 s|
|45% of the nodes and the root crash and restart together|53 s later (72 s for one cluster)|
|35% cut off, then 10% and the root restart, and 2% lose their disks|None in the cut of 55 s; 9 s after the heal (27 s for two clusters)|
|Blackout, and 80% return|65 s after their start|
|20% and the root freeze, and 10% have full disks|41 s after the freeze, 1 s after its end|

**2. Yes.** 400,000 devices, 5% churn, back-to-back rounds. `verify` on the `collect` archives passed (100 epochs, 748 versions; without `--faults-end-time`, since churn never ends). The poller saw no falling version.

|Overlapping faults|Gap between versions (usually 3 s)|
|-|-|
|Writes of 1.5 s on half, and 10% and the root die, in round 2|16 s|
|Writes of 2.5 s on 70%, and 20% and the root die|26 s|
|35% cut off, 5% blank disks, 10% and the root restart|Up to 7 s in six clusters; two paused until the heal|
|Blackout, 85% return, and the root freezes before the first epoch|27 s|
|Full disks on 20% and the root, and 25% restart|Up to 10 s; one cluster paused until the end|
|Three restarts of 20% and the root, 8 s apart|Up to 17 s|

Not checked: power loss, `export` at this size, and whether each paused cluster really lacked its majority. Traffic is tunneled, and the machines' speeds vary.
The slow-disk faults ended after 16 and 25 s, just before the next version was served.
