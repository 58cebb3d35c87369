# The link layer and an honest radio

## Problem

Waves had no retransmission: with 1% message loss, 1,000 devices never bootstrapped. The simulator hid
this. It retried each frame until it arrived, charged no handshake or acknowledgment, and let a stopping
device notify its neighbors. When it began to charge those costs, the unchanged protocol had sent 107 kB
per device by round 4 (600 devices, simulated), much of it in handshakes with all 20 neighbors, and five
radio tests failed.

## Where reliability lives

| Option | Verdict |
|---|---|
| In each wave, by polling and resending | Not built. Beacons, model transfers, receipts and gossip would each need their own rule |
| In the transport (TCP, QUIC) | The simulator could only imitate it, which is how the costs got lost before |
| A sans-IO layer below the devices | Chosen. Both drivers run it, and devices see one contract: once and in order, or the link goes down |

Injected loss on stream links runs through the same layer. Modeling it as a TCP delay would have been
simpler, but the fault tests would then never lose anything.

## Restarts

Both ends must learn of every loss, or a parent waits for a child that has left. Two designs failed on paper:

- A new incarnation at each reset makes the two ends reset each other for ever.
- Restarting the sequence at 0 lets a delayed packet for the previous boot take the place of a new one.

So sequences never restart within a boot, a reset skips one number, and each packet says how far back its
sender still retransmits. The property test found a third case: a rebooted device accepted packets meant for
its previous boot, and then saw a gap without a link event. A gap now is one. In 2 of 3,000 seeds, a rebooted
device receives an older message after a newer one, with a link event between them. That is left: order is
promised only while a link stays up.

The fault campaign then showed that this was not harmless. A delayed first packet of a former boot replaced
the live incarnation, and the link ignored its peer for 16 s. A known incarnation now yields only to a packet
that names the receiver's, which costs a restarted device one more round trip.

## Settings

Simulated with `python experiments/link_variants.py [--link-profile wisun-50]`: 250 devices, the time until
round 3 is served and the bytes per device until then, median of 3 seeds. This table starts from the first
design, in which a timeout of the round trip plus 3 deviations repeated the oldest packet.

| Change by itself | `wisun-150` | `wisun-50` |
|---|---|---|
| None | 67 s, 35.4 kB | 337 s, 46.6 kB |
| Immediate acknowledgments | 67 s, 38.8 kB | 345 s, 50.0 kB |
| Acknowledgments after 0.5 s instead of 0.15 | 75 s, 34.4 kB | 333 s, 44.4 kB |
| 3 attempts instead of 6 | 67 s, 35.4 kB | 417 s, 52.4 kB |
| Timeouts ignore the queued bytes | 67 s, 36.5 kB | 339 s, 49.1 kB |
| One packet in flight instead of 4 | 89 s, 36.4 kB | 325 s, 46.9 kB |

The last row was a surprise: at 10% loss the window gained nothing, because its queueing lengthened the
timeouts. The guess that long timeouts are cheap was wrong. They were long because a spurious one cost a full
packet, so a timeout now sends a short one.

| Cumulative change | `wisun-150` | `wisun-50` |
|---|---|---|
| A timeout sends a short packet | 73 s, 35.3 kB | 318 s, 43.9 kB |
| 1 deviation instead of 3 | 62 s, 35.4 kB | 275 s, 44.7 kB |
| A quarter of the allowance for queued bytes (chosen) | 63 s, 35.7 kB | 249 s, 44.5 kB |
| No such allowance | 62 s, 35.8 kB | 267 s, 45.0 kB |

On a fleet of 1,500 devices, one seed, time to model on `wisun-50` was 253 s with the first of these
rows, 210 s with the third and 230 s with the fourth.
