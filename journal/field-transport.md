# A transport for one-device nodes on radio

## Problem

The stream transport keeps two TLS connections to each of about 20 neighbors, with a keepalive on each
every 0.5 s. On emulated 150 kbit/s radios, 40 real nodes got no model in 6 minutes, because the
keepalives alone saturate every radio. The link layer now acknowledges, retries and detects failures,
so the transport only has to deliver authenticated datagrams and stay silent otherwise.

## DTLS or lazy TLS

Both were built on one OpenSSL configuration, so they differ only in UDP against TCP. Measured with 40
real nodes on a shared 32-core machine at a load average of 37 to 60. The four runs of a seed ran
together on the same code; the protocol changed slightly between seeds. Values are for seeds 1, 2 and 3:

```sh
python -m benchmarks.radio_testbed.measure --seed S [--bits-per-second 50000 --loss 0.1] \
    --settle-seconds 20 --window-seconds 100 -- --transport NAME --round-interval 100
```

| Radio | Transport | Time to model, s | Mean kB until then | Mean kB a round |
|---|---|---|---|---|
| 150 kbit/s, 1% loss | `dtls` | 28, 29, 24 | 19.6, 19.8, 18.0 | 7.5, 7.5, 7.5 |
| | `tls` | 26, 27, 26 | 28.1, 27.4, 25.2 | 10.5, 10.8, 10.9 |
| 50 kbit/s, 10% loss | `dtls` | 91, 94, 117 | 24.5, 25.2, 27.0 | 9.1, 9.8, 10.0 |
| | `tls` | 108, 104, 92 | 35.5, 37.6, 35.4 | 12.5, 13.9, 14.1 |

DTLS is the default: it sends about 30% fewer bytes, and TLS exceeds the budget of 10 kB a round. Most
of the difference is bare TCP acknowledgments, on top of the link layer's. We expected TCP's timers to
make TLS much slower at 10% loss, and were wrong: the times do not differ beyond the spread. A forged
TCP reset also ends a working session, which no forged packet can do to DTLS.

Not tried: TLS without the link layer's acknowledgments. It would narrow the gap, but the simulator
would then need a model of TCP.

## What was tried in the handshake

UDP payloads in memory, with the certificates of release 0.1:

| Variant | Flights, bytes | Added to a record | Round trips before the dialer's data |
|---|---|---|---|
| DTLS 1.2 | 135, 879, 795, 67 | 29 (computed) | 2 |
| DTLS 1.3 | 216, 993, 723, 72 | 22 | 2 |

- We expected DTLS 1.3 to save a round trip. OpenSSL 4.1 lets the dialer send only after its last flight
  is acknowledged. Version 1.3 stays because it repays its larger handshake within 19 packets, which is
  about one round, and encrypts the certificates. Devices join their provisioned parents at boot, so
  the handshakes run in parallel and do not add up along a path.
- A TLS handshake with our own record layer on exported keys would save that round trip. It was not
  built, because it is a cryptographic protocol of our own.
- Node certificates lost four extensions that no verifier needs, and gained `::1`. A handshake now
  measures 2.2 kB on the air, with all headers.
- A greeting would be one more packet each way, and could be lost. The ALPN name carries a digest of
  the wire format and the settings instead, and the values travel only if the digests differ.
- OpenSSL retransmits from both ends after 1 s of wall time, which repeats 1 kB flights that only wait
  in a radio's queue. We discard its retransmissions, and only the dialer has a timer.

## Restarts

A restarted peer has the same address and port, and an established DTLS session drops its new hello.
Dialing from a fresh port each time would solve that, but a stateful firewall forgets the port during
the 15 idle minutes. So each datagram has a 3-byte header with a session identifier.

The first version redialed at once after every reset. A revoked node completes its handshake before it
is refused, so it got a reset and dialed again: 73 handshakes in 0.3 s in a test. A node now waits 10 s
once two handshakes have brought no valid record.

## Signed changes

Flooding a change to all 20 neighbors would cost each device about 20 kB of handshakes (computed), and
periodic digests would end the silence. Instead every record carries the sender's count of changes, in
0 to 3 bytes, and news is announced on existing sessions, which span the fleet. A revoked relay would
cut its subtree off from the news, so it passes its own revocation on before it exits.

## Memory

pyOpenSSL loads a second OpenSSL of 10 MB, and a one-device node reached 97.6 MB. Typer and the
Pydantic that it imports stayed resident after parsing the options. Executing the command line again
without them gave 86.6 MB.

## The simulator against the testbed

At 40 nodes the simulator first gave 0.93 of the real bytes until the first model, but only 0.71 of the
time. The cause was the start: real nodes boot over a few seconds, so hellos go unanswered and the root
repeats its census. With the real boot times replayed, the ratios were 0.96 and 0.97.

Staggered boots also exposed a stall that the simulated run of the same fleet missed. A starting device
entered the tree through another neighbor and waited for an answer from its first uplink, which never
sent one. Waves then took up to 195 s instead of about 10 s, at 250 nodes on the slow radio.

All runs with 250 nodes, one per row, at a load average of 15 to 150:

| Radio | Commit | Seed | Time to model | Start-up | Mean bytes until then | Mean bytes an interval | Simulated over real: time, bytes |
|---|---|---|---|---|---|---|---|
| 150 kbit/s, 1% loss | c931821 | 0 | 56 s | 25 s | 20.8 kB | 7.2 kB in 900 s | |
| | cb57e98 | 1 | 56 s | | 16.4 kB | | |
| | cb57e98 | 2 | 45 s | 20 s | 15.5 kB | 3.7 kB in 90 s | 1.09, 0.98 |
| | b4c4e65 | 3 | 57 s | 31 s | 16.0 kB | 4.5 kB in 900 s | 0.89, 0.79 |
| 50 kbit/s, 10% loss | 152cb6c | 0 | 174 s | 27 s | 29.0 kB | 9.2 kB in 900 s | 1.00, 0.90 |
| | ca4c70f | 1 | 175 s | 44 s | 23.5 kB | 14.8 kB in 900 s | 0.94, 0.99 |
| | 8bc21e6 | 1 | 121 s | 16 s | 18.7 kB | | 1.01, 0.94 |
| | 1f9d6d9 | 3 | 116 s | 34 s | 21.0 kB | 6.3 kB in 900 s | 0.72, 0.77 |

In the seed 3 rows, polling noticed the first model 4 s late, when round 2 had sent its sums. By the nodes'
histories, which the comparison now uses, the ratios are 1.07, 0.94 and 0.76, 0.89.

## Fault runs

The promise check allows 15 s for a fault to be noticed, which assumes keepalives. The testbed passes
90 s, because giving up one silent link takes 13 to 22 s. Its first run, with 40 nodes, failed the
progress check. One-way links delayed an epoch to 82 s, and the load client's readings had by then moved
all but 3 members out of a cluster. The same run took 95 s to replace a killed root. After the tree
began to act on stalled links, 250 nodes passed with the same limits.

At 50 kbit/s, 60 nodes then missed the limit of 150 s to catch up: once by 4 s, and at `7b190dd` by 63 s in
one of two runs. The radio was not the cause. A restarted device serves only a version newer than its boot,
and its cluster skipped epochs whose candidate was rejected. Each rejection now commits the head's model
again, and the same faults took at most 108 s.

## Figures at commit 07684d0f

250 real nodes over IPv4, with 3 clusters and a mean degree of 20, on one 32-core virtual machine that
other jobs kept at a load average of about 40. The runs are
`python -m benchmarks.radio_testbed.measure --devices 250 --simulate --seed S` with seeds 3 and 4, and
`--bits-per-second 50000 --loss 0.1` for the slow radio. Time to model includes starting 250 interpreters
and about 4 s of polling. The comparison with the simulator excludes start-up, and for round 1 the polling.

| Figure | 150 kbit/s, 1% loss | 50 kbit/s, 10% loss |
|---|---|---|
| Time to model | 57, 50 s | 116, 100 s |
| Of that, start-up | 31, 23 s | 34, 22 s |
| Mean bytes per device until then | 16.0, 16.5 kB | 21.0, 19.8 kB |
| Mean bytes per device in the 900 s around round 4, seed 3 | 4.5 kB | 6.3 kB |
| Simulated over real time to round 1 | 1.07, 1.21 | 0.76, 0.99 |
| The same to round 3 | 0.95, 0.87 | 0.80, 0.91 |
| Simulated over real bytes, all of these periods | 0.91 to 1.01 | 0.89 to 0.96 |
| Resident memory of the largest node | 92 MB | 92 MB |

With 15% of the links down at any time, 70 real nodes all served after 52 to 71 s, against a
target of 120 s, start-up included
(`measure --devices 70 --outage-share 0.15 --window-seconds 0`, five runs).

| Fault run | Options of `faults` | Result |
|---|---|---|
| 150 kbit/s, 1% loss | `--devices 250` | No violation in 197,000 requests. Catching up took at most 73 s |
| 50 kbit/s, 10% loss | `--devices 60 --bits-per-second 50000 --loss 0.1 --round-seconds 60 --settling-seconds 150` | No violation in three runs that divided the four faults with `--faults`. Catching up took at most 108 s |
