# Confirming a restarted device

**Problem.** On 1,000 machines with 400,000 devices and 5% churn, release 0.2.0 stopped training in 3 of 5
runs. A restarted device had to learn that a record was newer than its boot. A *receipt* retraced the collect
wave once, and flooded around dead relays. A relay remembered 16 receipts but could issue 19 per wave, so the
flood never ended: one node sent 7.5 million messages in 32 s. Fleets of a few thousand never issued that many.

| Option | Epochs until a restarted device serves: p50 / p99 / maximum |
|---|---|
| Receipts | Livelock on one seed; 3 / 10 / 12 on the other |
| Receipts that are never evicted, and are kept for late subtrees | 3 / 8 / 9 |
| **Markers: Raft's ReadIndex, hop by hop** | 1 / 2 / 2 |

These figures are from the design's prototype: 40,000 simulated devices, 10 large relays killed a round, and the
worse of 2 seeds. A receipt is valid for one record and one path, so every repair loses some. A marker is
valid for all later records of its root, whichever neighbor supplies them, and costs one request per link and wave.

## What markers alone left

| Fault | Fix | Result |
|---|---|---|
| Blank disks were counted twice | [The member table](member-counts.md) | No count error and 1 / 2 / 2 epochs, with half of the disks blank (simulated, 20,000 devices) |
| A new device needed separate epochs to be confirmed and admitted | It is admitted unconfirmed while a quorum remains | It serves its first epoch's version |
| Confirmation waited for the signature. After a large node's restart, rounds for the first confirmed devices left CPU time for only 80 signatures each: 1,400 of 3,000 devices still waited after 10 epochs | A device with a label needs no signature to be confirmed | `test_restarted_members_serve_before_their_signatures_are_computed` |

The last fault appeared only on real nodes, because the campaign's signatures cost no time.

## Late markers at 400,000 devices

The latency is right at 40,000 devices, but not at full size. On 1,000 machines it was 1 / 2 / 5 epochs in 417,891
restarts, and on 32 local nodes 1 / 2 / 4 in 457,913. Both fail `verify`. A traced device voted as unconfirmed
in five epochs in a row.

`python verification/long_run.py --devices 400000 --nodes 1000 --link-profile datacenter --seed 1`, one run each:

| Relay | Rounds | p50 / p99 / maximum | Devices in the first violation |
|---|---|---|---|
| Forgets a request once it has repeated it | 25 | 1 / 3 / 6 | 4 |
| Still accepts replies to the last 16 of those, and forwards at a new wave if it never finished the last | 20 | 1 / 2 / 4 | 28 |
| **Also remembers 128, and exceeds the limit of 16 at the end of a wave** | 10 | 1 / 3 / 4 | 2 |

Unit tests show each defect, but the runs are too few to rank the last two rows, and **all three still fail**.

**Cause.** A request and its reply need every relay of the path to survive. With 350 hops and 1.25% churn per
round, about 4 of them die in each round, and each death restarts the round trip. At the default interval on
stream links, the same wait is a thousandth of a round.

Four times the churn on a square of 20,000 devices did not reproduce it: 0 of 33,000 restarts took 3 epochs. A
100:1 strip of 20,000 does, in 50 s of wall time (`python -m experiments.deep_rejoin 1 15 0.05`). In its traces, late
devices got their marker after the proposal, up to three times in a row.

## Listing overdue nonces in the proposal

| Option | Why not |
|---|---|
| Large relays list their nonces, and answer their subtrees hop by hop | Computed: with 32 hops below such a relay, a seventh of the attempts still fail |
| Every restarted device lists its nonce | Computed: 45 kB in each proposal at any interval, and 3.6 MB after a blackout |
| Only requests that were repeated after a death are listed | Each further death below that relay costs another epoch |
| **A device lists its nonce once an epoch has passed without a marker** | Built. The list is empty where replies arrive, and a full list only leaves devices to their replies |

The nonces travel with the ordinary requests, so they need no message and are repeated after a parent change.
Simulated on the strip:

| Relay | Churn | Restarts | With 3 epochs | With 4 |
|---|---|---|---|---|
| Replies only | 5% | 17,013 | 126 | 3 |
| **With the list** | 5% | 38,730 | 0 | 0 |
| **With the list** | 15% | 55,274 | 5 | 0 |
| With the list, but ignoring replies to repeated requests | 15% | 55,548 | 56 | 0 |
