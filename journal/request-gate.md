# Sharing a node's time between training and requests

**Problem.** Sixteen clients that asked one node for forecasts slowed every cluster's rounds tenfold.
Each iteration of the event loop ran all 16 ready handlers and one slice of the host, and a round
waits for its slowest node.

Measured with `python benchmarks/runtime/forecast_flood.py`: 3 nodes on a shared machine, with 3,000 devices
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
(`benchmarks/runtime/node_runtime.py --rate 14 --nodes 1`), listings kept the credit at zero, and the host's
garbage collections were charged to requests. Listings now queue as one request and leave a reserve.
One run each, at load averages of 40 to 90; without a gate the p99 was 30 to 55 ms.

| Variant | Forecast p50 / p99 | Round ratio under 16 clients |
|---|---|---|
| One queue, share 0.25 | 714 / 2,192 ms | 1.12 to 1.37 |
| Reserve, share 0.35 | 22 / 157 ms | 1.19 to 1.52 |
| **Reserve, share 0.25** | 18 / 288 ms | 1.03 to 1.44 |

Fifty first forecasts a second exceed the share, and their queue grew to 37 s.

## The gate throttled light traffic

**Problem.** The p99 above was eight times that of d512fb0, and 2.5 s during `GET /v1/forecasts`.

| Cause | Change |
|---|---|
| The credit held 50 ms, or five first forecasts, and an idle host earned none | A token bucket of a quarter of a round, which refills whenever no request runs |
| A listing ignored the reserve after eight slices, which earn less than its step costs | It does so after 0.2 s |
| A listing ran one batch per iteration of the event loop, and a new connection needs several iterations | Listings and bulk posts run the loop until it is idle between steps |
| A batch sized for cached fits could meet 64 missing ones | Each fit is a step of its own |
| Fits waited for the first request | `node/background_fits.py` computes them between rounds |
| In a round of the residual layer, one quick batch restored the full batch size: slices of 75 to 180 ms | A paced batch grows by at most a quarter, and may shrink to two devices |

Measured in alternation or side by side, at load averages of 30 to 50 on 32 cores. Each value is one run.
The first five changes were not measured separately.

| Figure and script | Before | First five changes | All six |
|---|---|---|---|
| Forecast p99, `time_to_model.py --devices 25000 --nodes 2 --rounds 3` | 29, 613, 263 ms | 34, 33, 29 ms | 31 ms |
| Forecast p99, `node_runtime.py --rate 14 --nodes 1 --seconds 20` | 70, 267 ms | | 37, 34 ms |
| Single forecast p99, `live_cycle.py --devices 4500 --nodes 3 --round-interval 8` | 108 ms | 96 ms | 28 ms |
| The same with `--round-interval 20 --cycles 1`, which times only rounds of the residual layer | 84 ms | | 53 ms |
| First listing in that run | 15.2 s | | 0.48 s |
| Round ratio, `forecast_flood.py` | See above | 0.99, 1.25, 1.01 | 1.29, 1.27, 1.18 |

One run of `live_cycle.py --devices 37500 --nodes 3 --round-interval 25 --cycles 2`, while the load
average fell from 45 to 7, had a p99 of 56 ms against a target of 25 ms, and a first listing of 116 s.
posted-readings.md has the earlier run, on a busier machine and with a year of stored readings.

**A wrong guess: batching fits.** A fit takes 8 ms, and has 50 features at 2,688 origins, so the call
overhead is a small part. Its vectorizable half took 3.7 to 3.9 ms per device alone, 3.1 to 3.3 in
batches of 4 and 2.8 to 3.8 in batches of 16. Only one device in 192 shares a fit's time range. Fits
now run in the order of that range, which reuses the cached calendar: 6.2 to 7.2 ms against 7.4 to 8.3.

**Still open.** Fifty first forecasts a second need 40% of a node, and a ratio of 1.5 allows 33%. During
back-to-back rounds, which leave no time for background fits, their p99 was 12 s after 20 s.
Fitting in a second process would need a spare core.
