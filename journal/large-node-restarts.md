# A blackout with 100,000 devices per node

**Problem.** With 4,000,000 devices on 40 one-core machines, release 0.5.0 needed 102 s to a model, and 160 s from a blackout's end to the next version. Both targets are 60 s. That run had no trace.

A traced run of 86f8b202, with a sampling profiler on half of the machines, needed 94 s to the first saved version and 63 s after the blackout. So **the 160 s did not recur**, and their cause is not established. That run showed:

| Finding | Time | Change |
|---|---|---|
| [Nodes built rival trees](bugs/large-nodes-elect-roots-while-they-start.md), because the uplink timeout expired during their own start | The first census after the blackout took 24 s, while half of the nodes had answered after about 14 s. In the cold start, at least three nodes got the survey 14 s late | The timeout covers a node's start |
| The survey timed out after 30 s, and ran again | 10 s of CPU time per node | [Initial timeouts grow with a node's size](bugs/large-node-surveys-twice.md) |
| [Many restarts at once blocked nodes](bugs/many-restarts-block-a-node.md) | Slices of up to 3.5 s, and 23 closed connections | One scan of the inbox |
| A restarted node collapsed its heap into huge pages at once, on its only core | The event loop waited for the core for about 15% of 15 s | It waits for a new version |
| A restarted node polls each device for an early round every 2 s | 8% of its CPU time | None: a longer interval would delay the round that a restarted node asks for |

**Wrong guess.** The signatures that a restarted node recomputes take a third of its profile, and were suspected first. But they run while it waits, and take about 5% while it has messages.

## Result

Measured on another set of 40 machines, one run each, with 5% churn. **These machines were slower:** a fixed Python loop took a median of 1.1 s, against 0.7 s on the first set.
The blackout killed the processes, and left the power on. The changes of the table were not measured by themselves, and f0b0b1c1 also has this release's cheaper signatures and choice wave.

```sh
large:160:0+blackout --outage-seconds 5 --restart-seconds 105    # 100,000 devices each, seed 904; 86f8b202 had 200 and 150 s
```

| | 86f8b202 | f0b0b1c1 | Target |
|---|---|---|---|
| Time to model; the first saved version, from the first boot | 181 s; 159 s | 117 s; 106 s | 60 s, missed |
| Next version after the blackout | 109 s | 76 s | 60 s, missed |
| Survey | Times out, and runs twice | Runs once | |
| First census after the blackout | 44 s, and times out | 11 s | |
| Censuses of rival trees with over 90,000 devices | 4 | None | |
| Connections closed as silent | 58 | None | |
| Second round | 36 s | 30 s | |
| P1 to P4; counts in each of 5 epochs | Hold; exact | Hold; exact | |

Devices that churn had stopped during the choice wave join later: 2,153 and 1,152 had no cluster yet in the last epoch. The accuracy of the first round was not evaluated at this size.

## What stands in the way

The nodes compute. Until the first saved version, a node used 72 s of CPU time on average, and the slowest 89 s. After the blackout, it used 68 s of the 76, of which 19 were signatures.
So on these machines, no change of the coordination can reach 60 s. Scaled by the loop's times, the first set would need about 75 s and 48 s (computed).

After a blackout, every device takes part in five waves: a census, then a collect and a propose wave that only confirm it, and then those of the version. Without the census, the wait would be up to 11 s shorter.
