# Stalls that no failure detector saw

All figures are single runs of 5 to 12 real nodes on one machine, with a round interval of 3 or 5 s. The
address and MTU cases used network namespaces and nftables.

## A link that passes only short packets

With packets over 1,400 bytes dropped on the proposer's host, no round ended in 400 s on `stream`. Each large
frame blocked the keepalives behind it, so the link went down after 3 s. But the handshake and the beacons
fit, so it was up again 70 ms later, and the same root kept the fleet.

| Option | Verdict |
|---|---|
| Damp links that flap | Not built. Each retry would still stall a round, and a node in a crash loop would rejoin late |
| Limit segments to 1,220 bytes | Not built. It slows every healthy link, and a lower MTU defeats it |
| One full segment before the greeting | Chosen. The other nodes had 3 more rounds after 13 s, and the log names the MTU |

The link layer of `dtls` already gives up a link whose long packets alone are lost.

## Changed addresses

A DTLS session has no connection that could fail, so a node sent to a peer's former address for ever. The
transport now dials again when a datagram has had no answer for 5 s. It cannot tell an acknowledgment from
a request, so it ignores datagrams within 1 s of the peer's last one; otherwise every idle link would look
unanswered. After all five hosts were renumbered, 2 rounds took 20 to 25 s on `dtls` and on `tls`.

Each probe of a dead neighbor now also costs two ClientHello packets. The simulator charges those only for
neighbors that were never heard.

TCP dials race all addresses of a name, as in RFC 8305, up to the end of the TLS handshake. The order rotates,
since an address can complete a handshake and still be unusable. With IPv6 dropped, a cold start had 2 rounds
after 6 s on `stream` and 10 s on `tls`.

## A new relay

A device behind a dead relay cannot receive the signed change that names the successor's address, and the
successor had no reason to contact a device that is not its parent. An enrolled or replaced node now probes
its neighbors; the isolated device rejoined 4 s after the relay was ready.

Probing only on a blank disk would miss a neighbor that is down until the relay's next restart. So every
start probes, at about 2 kB per neighbor, and only on links that a signed change created.

## Overdue rounds

Each of these stalls was reported as `training`. A host now compares each served version's age with twice the
round interval, or twice the median of the last 5 epochs' times if rounds are slower. A timer per device would
add 12,500 events to a large host's round; the arrival time of each epoch on the host gives the same answer.
