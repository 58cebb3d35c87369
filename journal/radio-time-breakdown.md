# Where the time goes on the simulated radio

Simulated at commit 26106f47 with `python -m benchmarks.radio.time_breakdown --devices N`: `regional`, surveyed, `wisun-150-imperfect`, 5% restarts an hour, seed 101, one log. Each size ran once and passed `verify`.
12,500 devices are one region of the fleet of 400,000. One log of 400,000 was not traced, since the script needs a single process.

**The floor** is computed. A first model crosses the mesh 9 times, and a round 5 times. A traversal spans the nearest 99% of the devices on the fewest hops over all links: 35 hops at 12,500 devices, and 68 at 50,000.
The last proposal and its votes span 50%. A hop costs 65 ms plus the airtime of one packet, which gives 73 ms if that is empty and 158 ms if it is full. The floor omits handshakes, queues, loss, disks, computation and the trial.

**The shares** come from a sample of every running device each 0.25 s, from the phase's start until 90% had finished. *Receive* includes interference. A device waits for a *parent* while it is outside the tree,
for the *request* until the wave reaches it, for its *children*, or for the *others* after its own reply. A trial reaches only about 300 devices, and its times are theirs.

| Phase | Seconds | Floor | 50% / 90% / all finished, s | Transmit / receive / compute / disk, % | Waiting, % | Why the last were last |
|---|---|---|---|---|---|---|
| **12,500: time to model** | **89.1** | **30.6** | 87.1 / 88.2 / 89.8 | 1.2 / 3.3 / 0.0 / 0.1 | others 62, request 26, parent 4, children 3 | |
| Join and survey, from 1 s | 27.1 | 8.1 | 3.9 / 7.8 / 27.1 | 1.9 / 5.2 / 0.0 / 0.1 | others 46, parent 39, children 7 | A fault: one relay held its reply 13.7 s for a repair. Then 28 hops up in 10.3 s |
| Propose the partition | 15.4 | 8.1 | 6.6 / 8.5 / 11.1 | 2.5 / 7.3 / 0.0 / 0.1 | request 65, others 20, children 5 | Depth: 44 hops |
| Collect | 22.5 | 8.1 | 3.0 / 5.0 / 35.4 | 1.9 / 5.5 / 0.2 / 0.2 | request 49, others 36, children 8 | Relays wait for sums: 44 hops down in 4.3 s, and up in 18.1 s |
| Trial | 7.0 | 0 | 3.8 / 5.2 / 7.0 | 0.2 / 0.5 / 0.0 / 0.0 | request 98 | A member 15 hops deep took 4.2 s to fetch and score models |
| Propose the models | 11.2 | 3.9 | 5.2 / 7.4 / 10.9 | 2.0 / 5.8 / 0.0 / 0.1 | request 65, others 23, children 4 | Depth: 42 hops |
| Commit, until 99% serve | 4.9 | 2.5 | 2.9 / 4.0 / 5.6 | 2.4 / 6.8 / 0.2 / 0.3 | request 63, others 20, children 7 | Depth: 35 hops |
| **12,500: regular round** | **44.8** | **14.5** | 43.0 / 44.1 / 69.7 | 0.9 / 2.4 / 0.0 / 0.1 | others 58, request 36, children 4 | |
| Collect | 24.3 | 8.1 | 3.1 / 8.7 / 35.7 | 1.1 / 3.0 / 0.1 / 0.0 | others 56, request 33, children 7 | 46 hops down in 9.1 s, one of them in 4.6 s, and up in 15.2 s |
| Trial | 5.9 | 0 | 2.9 / 3.8 / 5.9 | 0.2 / 0.4 / 0.0 / 0.0 | request 98 | 13 hops each way, and 2.0 s at the member |
| Propose | 10.0 | 3.9 | 5.0 / 6.5 / 14.0 | 2.1 / 5.8 / 0.0 / 0.2 | request 67, others 20, children 4 | One of 45 hops took 7.1 s |
| Commit, until 99% serve | 4.5 | 2.5 | 2.7 / 3.8 / 29.4 | 1.8 / 5.0 / 0.0 / 0.3 | request 60, others 25, children 8 | Not depth: the last is 26 hops deep |
| **50,000: time to model** | **171.4** | **59.7** | 167.9 / 170.0 / 207.4 | 0.7 / 1.8 / 0.0 / 0.0 | others 68, request 23, parent 4, children 2 | |
| Join and survey, from 1 s | 62.9 | 15.7 | 7.4 / 13.7 / 56.9 | 1.0 / 2.7 / 0.0 / 0.0 | parent 49, others 42, children 5 | 86 hops down in 13.9 s, a repair hold of 14.0 s, and up in 28.9 s. The root then waited 6 s for missing devices |
| Propose the partition | 30.9 | 15.7 | 12.5 / 16.4 / 34.8 | 1.8 / 5.1 / 0.0 / 0.1 | request 67, others 23, children 4 | One of 55 hops took 21.2 s |
| Collect | 39.5 | 15.7 | 5.7 / 8.4 / 50.3 | 0.9 / 2.4 / 0.0 / 0.2 | request 56, others 35, children 6 | 92 hops down in 10.2 s, and up in 29.3 s |
| Trial | 9.3 | 0 | 4.3 / 6.1 / 9.3 | 0.1 / 0.2 / 0.0 / 0.0 | request 99 | 21 hops each way, and 5.2 s at the member |
| Propose the models | 18.6 | 7.8 | 9.2 / 12.3 / 24.2 | 1.2 / 3.4 / 0.0 / 0.1 | request 69, others 23, children 3 | One of 88 hops took 10.2 s |
| Commit, until 99% serve | 9.2 | 4.9 | 5.7 / 7.8 / 45.2 | 1.2 / 3.3 / 0.0 / 0.1 | request 67, others 24, children 5 | Not depth: the last is 55 hops deep |
| **50,000: regular round** | **79.8** | **28.4** | 72.7 / 74.8 / 146.2 | 0.5 / 1.4 / 0.0 / 0.0 | others 59, request 37, children 2 | |
| Collect | 38.1 | 15.7 | 5.5 / 8.1 / 58.2 | 0.7 / 2.0 / 0.0 / 0.0 | request 57, others 35, children 5 | 86 hops down in 7.1 s, and up in 30.9 s |
| Trial | 6.5 | 0 | 3.4 / 4.9 / 6.5 | 0.1 / 0.2 / 0.0 / 0.0 | request 99 | 17 hops each way, and 2.3 s at the member |
| Propose | 22.4 | 7.8 | 11.8 / 16.0 / 27.6 | 1.2 / 3.3 / 0.0 / 0.1 | request 68, others 25, children 3 | One of 70 hops took 13.1 s |
| Commit, until 99% serve | 12.8 | 4.9 | 5.7 / 7.8 / 79.2 | 0.8 / 2.3 / 0.0 / 0.1 | request 65, others 27, children 5 | Not depth: the last is 60 hops deep |

"All" can exceed the phase, since a wave does not await subtrees below 1% of the fleet, and a proposal ends with its quorum. The causes of the single slow hops, and of the last devices of a commit, were not traced.

## What stands in the way of twice the floor

The times are 2.8 to 3.1 times the floor. Devices wait for 95% of the time or more, so a faster processor or disk would gain nothing. Twice the floor needs 16 s less per round at 12,500 devices, and 23 s less at 50,000.
The excess of a regular round divides as follows (computed from the table):

| Cause | 12,500 | 50,000 | Why it stays |
|---|---|---|---|
| Sums climb at 0.33 to 0.36 s per hop, not 0.16 s | 8 s | 17 s | Near the root, each link carries about 10 kB of sums, and a relay's one radio receives them from each child and sends them on. They are [pipelined](pipelined-waves.md) already |
| The proposal and the commit are slower than one packet per hop | 6 s | 18 s | Half of the devices have the proposal after 0.18 to 0.21 s per hop, not 0.12 s. The models share its links |
| The tree is 45 and 92 hops deep, not 35 and 68 | 4 s | 10 s | It uses only reliable links, and limits each relay's load. A tree on all links is [twice as slow](surveyed-links.md) |
| The trial | 6 s | 7 s | The floor omits it, but it validates and stores each model before the proposal |
| Slow hops of the collect request | 6 s | 0 | A wave must await a large subtree behind a lossy link |

No single cause suffices, and the two largest are probably bytes on the few links near the root. A first model adds the survey and the partition, where one repair hold cost 14 s at both sizes.
