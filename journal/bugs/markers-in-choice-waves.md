# The first epoch confirmed a minority of a large radio fleet

**Found by.** A simulation of 100,000 devices on imperfect links; no script shows it. Epoch 1 confirmed a third of
them. The next epoch thus needed three quarters of the votes again, skipped 500,000 numbers, and had no versions.

**Cause.** A marker returns along the path of its request, and on 100 imperfect hops it is often lost. Devices ask
again in each wave. But relays merged these requests only in waves with votes. In the choice waves, they forwarded 8 and
held the rest until the propose wave, whose markers are newer than the record.

**Fix.** A choice wave merges the requests as a collect wave does, so each is a further attempt.

| Simulated, imperfect links | Unconfirmed by epoch 1, before | After |
|---|---|---|
| `feeders`, 2,000 devices, 3 seeds | 9 to 14% | 3 to 6% |
| 10,000 devices before (2 runs), 9,000 after (6 runs) | 19 and 24% | 0.4 to 11% |

**Cost.** At most one request and one reply per link and choice wave.

**Since then.** A first partition has [no choice wave](../complete-member-table.md), and large requests leave at once instead.
