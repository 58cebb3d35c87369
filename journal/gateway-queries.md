# Reaching any device through one gateway

## Problem

The manual told the operator to revoke dead devices, but one gateway could only count them. It could not show a device of another node either.
A flood per query costs 400,000 radios a packet each, and routing tables that are kept current cost every round.

## Routes

| Option | Verdict |
|---|---|
| Flood the tree, as the search for versions once did | At least one packet per device: over 200 kB at 2,000 devices (computed), against 18 kB for one path |
| Each subtree reports its identifiers or a filter of them | Bytes in every round or repair. Not built |
| The operator sends a source route from the provisioned links | Field links outside the tree are cold, and each costs a handshake. The provisioned graph does not know which links work. Not built |
| Descend as soon as an ancestor knows the target | Shorter for near devices, but an outdated route needs a second pass through the root, which alone knows who is absent. Not built |
| **Keep the vote sets that children send anyway** | Chosen |

A relay keeps references to the encoded vote sets of the newest finished census or collect wave and of the running one, and decodes them only for a query.
A child that has moved since is still a neighbor, so its route still works. The price is that the mesh addresses indexes, and only the state directory has the identifiers.
The gateway compares the identifier in the report, so a wrong index cannot show another device.

First wrong guess: every device that answers also votes. One with a full disk does not, and it is the device that an operator wants to see. It was unreachable
and listed as absent. Adding `abstainers` to the collect answer alone did not fix that: a census has no vote of such a device either.

Second wrong guess: a trailing field with its default costs no byte. msgspec encodes every field of an array-like struct. `abstainers` and `Health.revoked_peers`
therefore cost 1 byte per answer and per health report, about 3 bytes per device and round. With 400 simulated devices, that is +0.4% on `lan`, and +0.1 to 0.3% on `wisun-150`.
A cause in `worst` would cost nothing, but five lagging devices would hide a revoked key. Python calls per device and epoch went from 189.6 to 189.8
(`benchmarks/runtime/protocol_calls.py --devices 2000`), and the CPU time changed by less than its noise.

## Since when

Only the proposer sees all answers. A time in the epoch record would survive a change of proposer, but would cost every device bytes for each change of attendance, about 1% of
the fleet per round on radio. So the proposer keeps groups of devices in memory, and states bounds. A new proposer knows only a lower bound, and the output says so.
Times are durations, since a pole's wall clock may be wrong. At most 32 groups are kept. Merging the pair with the closest ages let a group drift, since it ignored earlier merges:
a device absent for 12,195 s got a lower bound of 5,590 s. The ratio now spans all that a group was merged from.

## Bounds

Each device has a token bucket and a table of pending requests, and answers `busy` beyond them. Each attempt has a new nonce, so a nonce that returns is a loop.
A radio query can outlast an HTTP timeout, so the API answers `pending` after a second, and the client repeats its request.

Queries share the radio with waves. With 150 devices and rounds of 30 s, a round's waves took 7.7 and 8.3 s in two seeds without queries, 8.6 and 8.3 s with one query per 5 s,
and 8.7 and 8.6 s under a flood at the rate limit. Under that flood in a test, no wave timed out and no vote was lost. Holding queries during waves would starve them where rounds follow each other
without a pause, so it was not built. The times and bytes per query are in the last section.

## Figures at commit 07684d0f

A query ascends the tree to the proposer. From there, each relay passes it to the neighbor whose answer to the last wave included that device.
The result retraces the path. Routes therefore cost a round no bytes, and no wave waits for a query, although both share the radio.

| Limit | Value |
|---|---|
| Queries that one gateway runs at a time | 16. Equal requests share one, and further ones get 503 with `Retry-After` |
| Requests that one device accepts | 16 at once, then 1 per second on field links, or 100 on stream links. Each kilobyte of a forwarded body counts as one more |
| Requests that wait for a reply on one device | 16 |
| A reply | About 1 kB. A longer list of absent voters comes in pages |

Simulated on `wisun-150`, between rounds and from a corner of the territory, with `python -m benchmarks.radio.mesh_queries --devices N`.
Each cell is a median, and the bytes are those of all devices together, with link headers and acknowledgments.

| Query | 2,000 devices | 20,000 devices |
|---|---|---|
| A running device | 4.2 s, 18 kB | 12 s, 100 kB |
| A device that has stopped since the last round | 13 s, 30 kB | 20 s, 80 kB |
| An absent device | 2.4 s, 9 kB | 7.4 s, 29 kB |
| The list, with 5% absent | 2.5 s, 11 kB | 11 s, 74 kB |

The time grows with the tree's height, so a running device among 400,000 takes about a minute (computed, not simulated).
