# Refused posts still took memory

**Found by** the measurements in [load-shedding.md](../load-shedding.md) (N26). There is no script.

**Symptom.** 2,000 concurrent posts of 7.5 MB took a one-device node from 88 to 990 MB, and 1,974 of their clients saw a
reset instead of the 503.

**Cause.** The event loop reads every ready connection before any handler runs. A refusal then waited for a timer of 0 s,
while the loop read more. aiohttp closed a refused connection after 10 s, before its body was discarded.

**Fix.** One iteration buffers at most 32 MiB of large bodies ahead of their handlers. Of further requests it parses only
the headers, and refuses them. A budget without a timeout refuses at once. A refused body has the usual 30 s to arrive.
That flood now peaks at 235 MB, and every client gets a response (measured once).

| Growth for 900 posts that a paused node finds at once | Plain | TLS |
|---|---|---|
| Before | 495 MB | 768 MB |
| Only the immediate refusal | 220 MB | |
| Also the limit per iteration (kept) | 82 to 86 MB | 404 to 531 MB |
| Also paced TLS reads (kept) | 83 MB | 119 to 123 MB (four runs) |

**TLS.** About 0.5 MB per connection remained, in uvloop's read buffer and OpenSSL's input buffer. Both filled before the
node saw a byte. Unless one of its requests is being handled, a TLS connection now reads 16 kB per iteration of the event
loop, and stops when OpenSSL holds that much. This wraps uvloop's `SSLProtocol`, which is undocumented.

**Rejected.** A small `SO_RCVBUF` would keep a valid body of 8 MiB from arriving within 30 s on a link with a long round
trip.

**Cost.** A refused client that neither sends nor closes holds its connection for 30 s instead of 10 s.

**Test.** `tests/node/test_post_flood.py`.
