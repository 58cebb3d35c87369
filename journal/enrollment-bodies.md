# Enrollments outside the chain, and revocations as sets

## Problem

Every device downloaded and stored every enrollment, at about 240 bytes each. If 5% of 400,000 devices are replaced per hour, that is 5,000 per round,
or 1.2 MB per device and round (computed). The budget for all of a device's traffic is 10 kB. A new device also uploaded the whole batch to its neighbors, up to 544 kB per round at 4,000 devices.

## The floor

Any node may meet a revoked key, so every device must learn each revoked index. That costs log2 C(N, k) bits.

| One round's revocations, in bytes | 5,000 of 400,000 | 156 of 12,500 |
|---|---|---|
| Entropy | 4,846 | 151 |
| The signed change of 0.4.0: indexes and node names, deflated | 33,520 | 1,129 |
| The set in the existing run-length code | 5,624 | 177 |
| The set in a Rice code (chosen) | 4,881 | 154 |
| The whole signed change | 5,031 | 302 |

Node numbers follow the rows of `devices.csv` and indexes the geometry, so listing the nodes would cost the entropy a second time. Instead, a certificate
that grants one index is revoked with that index, and a new node's certificate now grants its index. That also removed each node's table of all enrolled devices.

The rounds take about 8.5 kB, so **one log of 400,000 devices cannot meet 10 kB at this churn, in any encoding**: it gets about 8 kB of signed changes (computed:
the figure for 12,500 below, plus the larger set and its 5 packets). Telling only the neighbors would avoid the floor, but a revoked key would then be valid elsewhere.

## Who keeps a body

Only the last option was built.

| Option | Verdict |
|---|---|
| Three fixed nodes keep all bodies | Their disks grow with the fleet, and every body needs a route to them |
| The operator routes each body to the neighbors | 300 bytes over about 200 hops each, and the relays near the gateway carry all of them |
| A Merkle proof per body | 208 bytes in a batch of 5,000, against 72 for a signature |
| The new node brings its own signed body | Chosen. It needs no route, since the node contacts its neighbors anyway |

Before the node starts, only the operator has the body. So the gateway and two peers hold it until the device is a voter. That costs the gateway two
copies of each body: 88 kB per round at 12,500 devices, which makes it and one other holder the busiest devices. A chain of holders would halve that, but needs a rule for who extends it. A list of holders has a version
and is replaced, because a union would keep counting a peer that died before its receipt. After a conflict, the roster may count the index
of a discarded enrollment, so a list does not end if the index was a voter at the post, or if the term has changed.

A restored operator cannot route to a body: the device may be dead or not yet installed, and only the body names its neighbors. It floods one search
instead, which is rare. An enrollment on an existing node still goes into the chain, since no new hardware brings it.

## The exchange's own packets

With short changes, the packets around them dominated. Each session carried a claim and an acknowledgment in each direction, about 500 bytes, and a restarted
or new device has 20 sessions. Now only tree links get a claim at once, and it carries the changes.

| Wrong guess | Result |
|---|---|
| A session is idle if it had no recent traffic | Rejected on paper: in a frozen fleet, one restart would make all tree links look idle |
| Any claim can wait on a link outside the tree | Two stalls, found by review. A neighbor that got the change from its parent never told the new node, which waited with its body. A resolution did not cross between two separate trees. Now only a plain extension waits |
| Attaching the changes halves the packets, and so the overhead | It saves 0.19 of 2.07 kB at 1,000 devices. Claims on new sessions and the offers remain |

## A new device's handshakes

The delay between two batches of contacts was capped so that a pass over all neighbors fits into a round. But a pass over the few dead links is one batch, so
they were dialed 7 times per round, for ever. Each now gets one attempt per round. The first contact with all 20 neighbors stays, since any of them may
have no other route. So does the probe of each idle link per round, about 2.7 kB per device once all devices are enrolled ones (computed): a blank disk forgets those links, and promise 4 allows 3 rounds.

## Results

Simulated on `regional` with surveyed, imperfect links, one seed, 5% replacements an hour and one batch per round. All figures are kB per round.
"Before" and "first" are adjacent commits. "Final" also has the attached changes, and unrelated work on the links that opens more sessions.

| Devices | Signed changes: before, first, final | All traffic: before, first, final | Busiest over the mean: before, final |
|---|---|---|---|
| 1,000 | 7.7, 1.4, 1.6 | 21.3, 11.6, 12.0 | 20, 9 |
| 4,000 | 23.6, not run, 1.7 | 34.7, not run, 10.5 | 30, 10 |
| 12,500 | Not run, not run, 2.1 | Not run, not run, 12.6 | Not run, 14 |

At 1,000 devices, the first step also lowered the mean of handshakes and retries from 4.3 to 1.8 kB, and those of the worst new device from 98 to 33 kB.
With hourly batches at 5,000 devices, a storm and a cut, signed changes fell from 8.0 to 0.9 kB. The total of that one run fell only from 26.0 to 25.6 kB, because
the other traffic of a storm varies by that much between runs. The final code has 0.7 and 14.9 kB, mostly through other work.

A real node holds 90 MB without changes, and 91 MB after 400,000 enrollments and as many revocations; 0.4.0 held 101 MB after the enrollments alone.

## What still grows

The chain grows by about 0.5 kB per round in a region, and by 5.3 kB in one log of 400,000. A blank disk downloads all of it since its provisioning. A signed
checkpoint would bound that. `replace` still floods one change per device.

## Figures at commit 07684d0f

One run each, simulated on surveyed, imperfect links. Every hour, new devices replace 5% of the fleet, in one enrollment and one revocation per round.

```sh
python -m benchmarks.radio_field --meshes regional --devices 1000 --new-devices-per-day 1200 --conditions signed+surveyed \
    --change-batch-seconds 900 --intervals 4 --first-seed 2 --seeds 1 --list-messages
```

| Devices | Signed changes, kB per device and round | All traffic (target: 10) | Busiest over the mean |
|---|---|---|---|
| 1,000 | 1.6 | 12.0 | 9 |
| 4,000 | 1.7 | 10.5 | 10 |
| 12,500 | 2.1 | 12.6 | 14, at the gateway that holds the new bodies |

With `--devices 5000 --conditions churn+storm+cut+signed+surveyed` and otherwise the defaults, seed 1 sends 14.9 kB (target: 20), of which 0.7 kB are signed changes.

Every device must learn each revocation. At that rate, the entropy of one round's set is 0.15 kB in a region of 12,500 devices, and 4.85 kB in one log of 400,000;
the encoding is within 2% of both (computed). So one log of that size cannot stay under 10 kB. A blank disk also downloads every change since its provisioning.

A real one-device node holds 90 MB of memory without changes, and 91 MB and 0.5 MB of disk after 400,000 enrollments and as many revocations. A gateway with the bodies of
50,000 devices that have not joined yet holds 97 MB, and 15 MB of disk (measured; `python benchmarks/runtime/change_memory.py`, with `--revoked 400000` or `--held 50000`).

`python -m benchmarks.radio.certificate_renewal --devices N` simulates a renewal through a gateway in a corner, on `wisun-150`.
For 2,000 devices it takes 1.0 h, and 31 kB per certificate over all devices together. For 20,000 it takes 20 h and 85 kB, scaled from a sample of 400.
Regions with their own gateways are renewed at the same time. Through one gateway, 400,000 devices take weeks, so start long before the expiry.
