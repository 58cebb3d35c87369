# Slow starts and failovers on poor links

All figures are simulated.

## Time to model in one region of 12,500

`benchmarks.radio_field` with 5% restarts an hour, at or just before c978318e. A fleet of 400,000 waits for the slowest of 32 regions.

| Mesh | Links | Survey | Seconds, by seed | Target |
|---|---|---|---|---|
| `regional` | `wisun-150-imperfect` | No | 250, 243, 246, 261, 243, 235 | 400 |
| `feeders` | `wisun-150-imperfect` | No | 338, 273, **626**, **420** | 400 |
| `regional` | `wisun-50` | Yes | 265 | 900 |
| `regional` | `wisun-50` | No | 348 | 900 |

`regional` meets both targets with a small spread. `feeders` misses in two of four seeds, and that is open:

| Seconds | Survey | Choice | Propose | Collect | Trial, propose and serve | Second round |
|---|---|---|---|---|---|---|
| `regional`, seed 2 | 47 | 33 | 42 | 52 | 70 | |
| `feeders`, seed 9 | 159 | 95 and 87 | 87 | 107 | 90 | |
| `feeders`, seed 10 | 78 | 59 | 60 | 97 | 44 | 83 |

Each wave crosses a deep tree whose links are still being measured. The choice wave is the largest part that release 0.5.0 lacked. In seed 9, it missed 7% of the devices, and its repeat cost another 87 s.

## The failover on flapping links

One cause of the waves that stayed open for minutes was [an unanswered invitation](bugs/wave-awaits-invited-parent.md). With 5,000 devices and seed 5 of `benchmarks/radio/root_failover.py`, the next version took 392 s before its fix and 145 s after it.
That pair is not exact: the fix had already changed the run before the root's death. The 8,000 devices of [the earlier table](election.md#results) were not run again.

The expected failure stays. Of the first 30 seeds of its 200 devices, 24 meet the bound at 0bb837b4, against 20 before that fix and before the largest orphan won elections. The slowest takes 58 s.

- The new root counts the voters before it collects. That census takes 4 to 12 s, and a usual round 8 to 31 s, so it uses most of the bound's slack.
- Without any death, the third round takes 0.4 to 2.3 times the mean of the first two, and over twice that mean in 1 of 30 seeds. So even a failover that costs one ordinary round would miss in some of 60 seeds.

**A wrong guess.** I blamed the survey for the trees of about 100 hops, since it selects links that were up by chance. The planned tree of 3,000 devices has 29 hops with it and 21 without.
The rest comes later: with 5,000 devices, the height rose from 48 to 70 in two rounds, and to 94 in the election.
