# Timers and device errors on an overloaded host

## Problem

A host delivers all waiting messages before it fires a timer, so that no timeout fires while its answer
is queued. During a flood that never ended, no timer, write completion or deferred message ran at all,
and the node logged nothing.

A `ValueError` in any device code counted as a peer's invalid message, and restarted the device at once.
A deterministic bug became a busy loop.

## Options

| Option | Result |
|---|---|
| Timers first, or a share of every slice | Not built: a large host would time out children whose replies are in its own queue |
| A share after the 16,000 events that bound a computation's wait | A healthy host of 12,500 devices exceeds that; see below |
| A share after 16,000 events plus 2 per link | Chosen |

The longest run of full slices on a healthy host, simulated over a cold start, 5 epochs and a failover:

| Devices per host | Hosts | Longest run, events | Limit |
|---|---|---|---|
| 2,000 | 1 | 7,000 | 96,000 |
| 12,500 | 1 | 37,000 | 517,000 |
| 12,500 | 2 | 38,000 | 516,000 |

An overloaded host also drops the transit priority, since a flood among transit devices would starve the rest.

Decoders and numeric code raise the same exception type, and peers are authenticated, so the host does not
guess whose fault an exception is. It reports the exception and the event that was being handled, counts it as
`meshfl_device_errors_total`, and restarts the device after 0.1 s, doubling to 60 s.
