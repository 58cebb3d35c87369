# The promise check of release 0.5.0

**Result.** No promise was violated in 33 runs on real processes. One run exceeded the checker's own limit for `/readyz`, which the
manual does not promise. One bug that costs only time stays open.

The check's author wrote none of the code. Its client and checker are separate from `verification/promise_check`, and are not in the
repository. All figures are measured on one saturated 32-core machine, unless they are labelled simulated, so they are no benchmark.

## Method

Each node ran in its own network namespace. A client per node posted readings and corrections, and requested forecasts, models, versions,
device states and `/readyz`. Readings and models were listed from each disk before it was replaced, and after the run. The checker, which imports
nothing from meshfl, compared all of that. `meshfl verify` and `meshfl audit` then ran on the histories and captures.

**The checker can fail.** It found each of 7 violations that were planted in a passing record: two models for one version, a falling
version, a device in two clusters, a lost reading, a broken hash chain, a wrong download, and a minority that trains.

## Runs

24 runs used the source of d30965e1, the last change to the protocol. The 9 runs in parentheses used its parent, 4258aff5, so
the first and the fifth row lack that commit's fix for a replaced disk after the first survey.

| Scenario | Fleet | Round interval | Runs |
|---|---|---|---|
| Random faults, freeze and rollback through a blackout, every disk replaced in turn | 450 devices, 9 `stream` nodes | 1 s | (1) |
| Random faults, freeze and rollback through a blackout | 24 `dtls` nodes | 5 s | 1 (1) |
| Faults at the proposer's node, its neighbors, or one link beside it | 240 devices, 12 `stream` nodes | 1 s | 1 (1) |
| Default settings for over two intervals, with blank and old disks, a cut and a pause | 24 `dtls` nodes | 900 s | 1 (1) |
| Over 256 nodes: blank and old disks on named and unnamed nodes, a cut of 100, a blackout | 264 `dtls` nodes | 45 s | (1) |
| Three regions: faults, a border cut, one region down, `recover --region` | 15 `stream` or 36 `dtls` nodes | 1 or 5 s | 2 |
| Rolling upgrade to the test-only level under faults, with a step back and a refused downgrade | 12 `stream` or `dtls` nodes | 1 or 5 s | 2 |
| Offline `recover` and `--rejoin`, just after the first model | 600 or 12,000 devices on `stream`, or 30 `dtls` nodes | 5 to 900 s | 4 (2) |
| `recover --destroyed` at the same age, in 3 runs with a fault during the command | The same | 5 to 900 s | 6 (2) |
| Overlapping faults from the start, also with drift, and with `cluster-aggregators` on `tls` | 8 or 16 nodes | 1 to 900 s | 5 |
| `revoke` and `renew` during a cut, `fleet set horizon` | 20 `dtls` nodes | 5 s | 1 |
| Refilling a replica | 16 `dtls` nodes | 10 s | 1 |

The clients sent 720,605 requests, of which 132,452 were acknowledged posts, and saw 13,213 versions. The faults were 1,149 kills of a process,
including blackouts, 63 clean stops, 101 pauses, 89 cuts, 27 periods with lossy or blocked links, 220 blank disks, 34 backups and 12 unmarked old disks.

## Promises

| Promise | Comparisons | Result |
|---|---|---|
| P1: a version has 3 holders, and each surviving holder's disk exports it | 39,135 | Holds |
| P1: no version is lost, except with all its holders before a `recover` | 13,105 | Holds |
| P2: one model per cluster and version | 2,776,463 | Holds |
| P2: versions are linked by hashes | 12,884 | Holds |
| P2: a served version never falls | 1,445,281 | Holds |
| P2: after a crash, a device serves only versions of later epochs | 1,375,132 | Holds |
| P3: one cluster per device and epoch | 1,368,266 | Holds |
| P3: one record per epoch; no count is below the devices that report that cluster | 66,151; 14,078 | Holds |
| P3: no training under an uncommitted epoch, by `meshfl verify` | 33 runs | Holds |
| P4: a minority pauses | 53,833 | Holds |
| P4: a reconnected device is at most 3 rounds behind | 123,732 | Holds |
| P4: all devices train again after the faults | 290 | Holds |
| P5: no tagged sample leaves a device, by `meshfl audit` | 33 runs | Holds |
| An acknowledged reading or correction is on the disk, and in a later backup | 115,485 | Holds |
| A running device forecasts, from its newest acknowledged reading | 127,616 | Holds |
| A downloaded model matches its hash | 77,121 | Holds |
| `export` writes the right and the newest models, and `--all` omits none | 1,849; 320; 1,497 | Holds |
| A ready node's devices are confirmed | 1,352,302 | Holds |
| A frozen or rolled-back model survives restarts | 617 | Holds |
| `recover` raises version numbers by 10¹² | 245,271 | Holds |
| Regions train independently; the level rises only at 90%; a downgraded node exits with 3 | 4 runs | Holds |
| Commands give the documented exit code, and no log has a traceback | 243; 888 | Holds |

**One run failed the checker's wait of 160 s for `/readyz`.** At the default interval, a replica that was restored from a backup stayed
unready for 863 s. It pulled the 24 kB that a replica may pull per round, lacked 2 more versions, and got them in the next interval.
At an interval of 10 s, a blank replica gained 13 or 14 versions per interval in each of 6 trials. This budget is documented, and probably also explains
the 118 s of [run 36](promise-check.md). So each disk replacement on radio can take a whole interval, even in a young fleet.

## Findings of the first pass

43 earlier runs, on 26106f47, 9fe4a53a and bdb3e691, had 811,611 requests and no violation.

| Finding | State |
|---|---|
| On `dtls`, a 12 s cut of the proposer just after `recover --destroyed` delayed the generation by 260 s, or by 915 s in a simulation. The next census waited for its backoff, apparently because devices that return to their former tree do not wake the root | [Fixed since](bugs/returning-devices-wake-no-root.md) |
| `/v1/models/{hash}` gave 404 for a model that the node was serving | Fixed in c053b972. One later 404 came as the next version replaced that model |
| With a region unreachable, `status` through a gateway printed nothing for 188 s | c32ffd29 reports the wait, and adds `--route-timeout`; not checked again |
| P2's text omitted that a vouched node serves its former version after a clean restart | Corrected in c78931da. The checker exempts such restarts from that rule alone |

Three kinds of failure in that pass were the harness's. Posts that were cancelled at the end of a run were stored but not recorded. One run replaced a
data directory that did not exist yet. And `export --all` through one gateway exceeded a timeout of 200 s on the saturated machine; the second pass queried all nodes for it.

## Not checked

- Power loss, since a kill keeps the page cache; full, slow and corrupt disks; clock skew.
- Forks outside the fault model, and two running copies of a node.
- `enroll`, `replace`, `link`, `ca rotate`, staged roll-outs and weather.
- The quality of clusters and forecasts, the bounds on forecasts and validation, stale flags and overloads.
- Load shedding, the API's access control, import, reports and the dashboard.
- Radio bandwidth and latency, fleets of over 12,000 devices, `cluster-parents`, and stored data of earlier releases.
