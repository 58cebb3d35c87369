# `export --all` across a radio border takes minutes

**Found by** independent tests on dtls nodes: 115 s for 57 models in 0.5.0, and 198 s and over 200 s later.

**Where the time goes.** One trace of the requests, on 8 dtls nodes on loopback with a round every 0.5 s: 149 versions in 318 s, or 2.1 s each, against 2.0 s in 0.5.0. The first 95 s paid for 100 kB of listings,
which that round interval made the command read twice. The other 222 s fetched models of 1,905 bytes. Every wait followed a response, and ended when the relay's token bucket had refilled.

**Outcome.** This is the deliberate limit of one datagram a second in `meshfl.inspection.relay`, which keeps queries from delaying rounds. Nothing regressed: the longer runs had more versions.
The manual did not state the limit, and [now does](../../docs/operating/gateway.md#other-regions).
