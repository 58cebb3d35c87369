# Shedding load, and storing the fits

**Problem.** At 3afdbbf, 250 first forecasts a second on a restarted node of 4,000 devices ended all
successes, since each client had timed out before its answer, and delayed `/healthz` by 21 s. Forty
concurrent posts of 7.5 MB took a one-device node to 700 MB. The first live cycle after a start took 148 s.

Figures are measured once, on 32 cores at a load average of 25 to 60.

## Queues

The API accepted one connection per iteration of the event loop, and computed a fit in every second one.
The queue therefore formed in the kernel, where `/healthz` waited with all other requests.

| Design | Successes of 4,000 | `/healthz` |
|---|---|---|
| Refuse a forecast whose age in `TCP_INFO` exceeds 1 s (Linux only) | 916 | 1.8 s |
| Accept all connections at once, and queue by route (kept) | 890 and 1,040 | 0.1 s |

In the kept design, all other requests got a 503 within their timeout of 2 s. A queue of up to 32 refuses
nothing, so that a few clients without retries still work on a slow machine.

## Bodies

Peak memory of a one-device node, and the slowest `/healthz`, by concurrent posts of 7.5 MB:

| Design | 40 | 500 | 2,000 |
|---|---|---|---|
| A budget for bodies being read or stored | 222 MB | 447 MB, 1.1 s | |
| Also refuse at once beyond 32 large bodies | 195 MB, 1.3 s | 453 MB, 1.9 s | 1,216 MB, 10.7 s |
| Also discard refused bodies unbuffered, at 500 MB/s (kept) | 206 MB, 1.3 s | 359 MB, 2.5 s | 504 MB, 1.9 s |

**Wrong guess: that a refused post costs nothing.** Most clients send the whole body before they read, and
aiohttp drains it through a buffer of 0.5 MB per connection. Closing instead would show them a reset, and
no 503. The first reads of each connection were still buffered: see [post-flood-memory.md](bugs/post-flood-memory.md).

## Stored fits

| Decision | Reason |
|---|---|
| A fit is used only if a SHA-256 of its rounded readings, calendar, settings and code matches | No invalidation rule can then be forgotten. The code is hashed, because a format number needs a manual increase |
| The file is read and verified at the start, and written in a thread | A slow disk delays no forecast. Row checksums alone missed a damaged index, which hid rows |
| Fits that depend on a version are not stored | A restarted device serves only newer versions |

On two nodes of 12,500 devices, the first cycle after a restart took 5.3, 10.1 and 12.2 s. In the same runs,
the cycle that computes all fits took 91, 196 and 174 s. Before that cycle, the restarted nodes needed 21
to 30 s to complete a round, of which restoring the posted readings took about 6 s.
