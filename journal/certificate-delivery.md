# Delivering renewed certificates

## Problem

All certificates of one `init` expire on one day, and `meshfl device renew` only wrote files. An operator with one gateway
could not reach the poles. A pole that was down at the time would come back expired, and no peer would complete a handshake with it.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Put the certificates into the chain of signed changes | Every device would receive every certificate: about 9 MB each at 20,000 devices (computed) |
| Carry them like [enrollment bodies](enrollment-bodies.md) | Those need no routing, since the new node brings its own. A certificate does need a route |
| Send only the signature, and let the node rebuild the certificate | A seventh of the bytes, but the node and the operator would need byte-identical encoders in every release |
| One request per certificate on the [path of a query](gateway-queries.md) | Chosen. The forwarded request for other regions only needed a target device, so it has the same rate limit and crosses borders |

The operator's directory keeps one file per unconfirmed certificate. A field in the registry was the first idea, but
a delivery takes hours, and holding the registry's lock for that long would delay a revocation.

## Nodes that are down

Two neighbors store the certificate, and send it when the peer presents an earlier one of the same key. It needs no
acknowledgment: if the record is lost, the former certificate expires, the session closes, and the next handshake repeats it.

OpenSSL refuses an expired peer before any record can be sent. A node therefore turns off OpenSSL's check of the dates, but only
while it holds a certificate for a peer. The transport's own check of the expiry, which always ran, then refuses the session.

## Cost

Simulated on `wisun-150`, with 4 requests at a time from a corner of the territory (`benchmarks/radio/certificate_renewal.py`).

| Devices | Delivered | Time | Bytes per certificate, all devices together |
|---|---|---|---|
| 2,000 | All | 1.0 h | 31 kB |
| 20,000 | A sample of 400 | 20 h, scaled from 1,456 s | 85 kB |

The round trips limit it, and not the radio. Regions with their own gateways proceed at the same time, so 32 regions of 12,500 take under a day (computed).
Through one gateway, 400,000 devices take 17 days at that rate, and more with their longer paths, so the warning, at first 30 days before the expiry, now comes at 90.
Several certificates per request, which one device hands to its neighbors, would cut that time. It is not built.
