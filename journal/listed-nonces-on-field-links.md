# A limit of 32 listed nonces broke P4 on a deep radio mesh

**Problem.** In release 0.4.0, this simulation failed `verify` with `no_version`. Device 5167 restarted, voted as unconfirmed
for epochs 3 to 5, and first served at epoch 6.

```sh
python -m benchmarks.radio_field --meshes feeders --devices 20000 --seeds 1 \
    --conditions restarts --warm-up-minutes 30 --intervals 1
```

**Trace.** The run was repeated with a log of every request for a marker and every reply. The device's first request crossed over 130 hops, and
links on that path failed in each round.

| Record | The request reached the root | The reply | The device's nonce in the proposal |
|---|---|---|---|
| Epoch 4, at 1,150 s | At 1,138 s | Lost | Displaced by later nonces |
| Epoch 5, at 1,366 s | At 1,205 s | Lost | Displaced by later nonces |
| Epoch 6 | At 1,367 s | Arrived | |

**Cause.** The [list of overdue nonces](rejoining.md) exists for exactly these lost replies. But on field links, each relay and the root kept only the
newest 32 entries, and this fleet has up to 216 overdue devices per round. Repeated requests also filled the list with copies of
one nonce: the root received this device's over 50 times within a second.

Reading the code showed a third defect, which this trace did not reach. Any marker made a device forget its listed nonce, even one of a
fragment's temporary root, which confirms nothing.

**Wrong guess.** The votes of late subtrees are dropped, so their requests were suspected to be dropped too. All of them arrived.

| Option | Result |
|---|---|
| Keep 32, without copies | Computed from the counts below: most overdue devices are still left out in 3 of 5 rounds |
| Keep 32, and prefer the devices that have waited longest | On paper: it needs an age on the wire, and fails again in a larger fleet |
| List a nonce with every request but a boot's first | Simulated: epoch 1 listed the maximum of 4,096, since each choice wave repeats the requests. Stopped there |
| **One limit of 4,096 on all links, each nonce once, and one nonce per boot** | Built. It removes a constant, a parameter and two resets |

**Cost.** A listed nonce adds 9 bytes to the proposal on every link. In the run above, epochs 1 to 5 listed 0, 216, 5, 81 and 89, so the largest
list had 1.9 kB instead of 0.3 kB. The list is empty where replies arrive. It grows with the number of restarted devices and with the loss on their
paths, up to 37 kB. Scaled to 400,000 devices on the same links, it would have about 15 kB per round, and its maximum in epoch 2 (computed, not run).

**Tests.** Any change of the protocol gives this seed another history, so `tests/mesh/test_lost_markers.py` drops the replies to 120 restarted devices.
Release 0.4.0 fails it with `no_version` for 24 of them. `tests/consensus/test_freshness.py` covers the copies and the temporary root, each by itself.
