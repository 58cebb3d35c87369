# Sharing a node's time between training and requests

**Problem.** Sixteen clients that asked one node for forecasts slowed every cluster's rounds tenfold.
Each iteration of the event loop ran all 16 ready handlers and one slice of the host, and a round
waits for its slowest node.

Measured with `python benchmarks/forecast_flood.py`: 3 nodes on a shared machine, with 3,000 devices
in the first two rows and 1,500 in the last.

| Design | Round without / with clients | Ratio | Requests/s |
|---|---|---|---|
| No gate, forecasts of 3.2 ms | 0.87 / 8.94 s | 10.3 | 280 |
| Gate, forecasts of 3.2 ms | 0.86 to 0.95 / 1.01 to 1.09 s | 1.15 to 1.18 | 56 to 66 |
| Gate, cached corrections, most requests being a device's first | 0.62 to 0.68 / 0.72 to 0.88 s | 1.12 to 1.37 | 26 to 59 |

**Chosen: a credit that the host's slices earn** (`node/request_gate.py`). The gate charges wall time
up to the loop's next iteration, not the handler's own time, so aiohttp's work for the response
counts too. The clients pay: while the node trains they get a fifth of its time. At the default
round interval it trains for seconds in 15 minutes.

The worst case is the first `GET /v1/forecasts` after a start, which fits every device's correction,
during back-to-back rounds: 322 s for 6,667 devices, against 14 s for the second.

Not built:

- A fixed rate limit wastes an idle node, and the right rate depends on the request and the machine.
- A thread for requests shares the GIL equally at best, and needs locks around the reading windows.

**A mistake.** The first version forgave the debt only when a request ended beside an idle host. A
posted reading wakes the host, so a stream of posts would have built up a debt that blocked all
requests during the next round. The debt now ends whenever a slice leaves the host idle.

**Short requests behind listings.** With 14 first forecasts and half a device listing a second
(`benchmarks/node_runtime.py --rate 14 --nodes 1`), listings kept the credit at zero, and the host's
garbage collections were charged to requests. Listings now queue as one request and leave a reserve.
One run each, at load averages of 40 to 90; without a gate the p99 was 30 to 55 ms.

| Variant | Forecast p50 / p99 | Round ratio under 16 clients |
|---|---|---|
| One queue, share 0.25 | 714 / 2,192 ms | 1.12 to 1.37 |
| Reserve, share 0.35 | 22 / 157 ms | 1.19 to 1.52 |
| **Reserve, share 0.25** | 18 / 288 ms | 1.03 to 1.44 |

Fifty first forecasts a second exceed the share, and their queue grew to 37 s.
