# The independent promise check

**Problem.** Histories are written by the code under test, and a simulator's disk is a model. The
promises need a check that sees only what clients see, on machines that really lose power. Its
author wrote none of the protocol or runtime.

## Design

The documented promises are the 19 checks in `benchmarks/promise_check/results.py`.
A run passes only if each was exercised.

| Way to tell that a reading survived | Verdict |
|---|---|
| Read it back | No such request exists, by design |
| The forecast's origin | Kept, but it proves only a device's newest reading: a later post hides a lost one |
| Post another load for the same timestamp | Used for the runs below: 409 proved that the reading was there. That response also let a client recover the load, and is gone |
| List the readings on each node's disk after the run | Replaces the probe, and compares the load as well |

The first client posted its own forecasts back, and no device changed cluster in a local run. It now
posts a new load pattern at Zipf-distributed rates, which causes moves and repartitions under faults.

## Runs

Measured on 9 one-core virtual machines and a two-core client: 1,800 devices, round interval 1 s,
TLS. Processor speeds can differ by a factor of 2 between machines. Faults came 2.5 s apart on
average: power loss on one machine or all, kills, pauses (also of the proposer), two-way, three-way
and one-way partitions, lossy links with slow disks, and old disks on two of the machines.

| | Run 1 | Run 2 | Run 3 | Run 4 |
|---|---|---|---|---|
| Commit | 7aabaed | e99c7b9 | 1727d59 | 0f3b868 |
| Faults | 94 | 106 | 106 | 106 |
| Machines destroyed and replaced / old disks restored | 2 / 7 | 2 / 8 | 2 / 8 | 2 / 8 |
| Requests | 575,659 | 633,921 | 596,160 | 625,711 |
| Saved versions | 5,786 | 3,925 | 4,117 | 4,503 |
| Devices that changed cluster | 82 | 122 | 110 | 102 |
| Acknowledged readings on surviving disks, all present | 112,590 | 124,404 | 118,765 | 124,583 |
| Time until within 3 rounds: after a long cut / the last blackout | 1.6 / 4.6 s | 1.2 / 4.0 s | 1.2 / 4.1 s | 1.1 / 4.0 s |
| Median collect wave | 0.50 s | 0.73 s | 0.64 s | 0.59 s |
| Violations, from HTTP and from `meshfl verify` | 0 | 0 | 0 | 0 |

Run 1 drew fewer than 100 faults, so run 2 extended the same seeds. Run 2 saved fewer versions
partly because its two destroyed machines were absent together, which left connected parts of 3 and
4 machines: the fleet rightly paused for 66 s. Whether its slower waves came from the code or the
machines was not determined.

Run 3 repeated run 2's seeds after the last fixes, with one change made beforehand: a heal and 8 s
without faults before the last scenario. The surviving machines logged no warning. `meshfl verify`
could not recount 51 quorums, 93 witness sets and 354 versions' epoch records, whose histories were
lost or truncated.

Run 4 repeated run 3's seeds and timing after the cap on evictions, again without a warning on the
surviving machines. `meshfl verify` could not recount 90 quorums and 666 versions' epoch records.

**The check can fail.** Run 1's record, checked without the log of disk replacements, gives 1,941
lost readings, 1,654 missing models and 3,491 missing versions. Each of the 19 checks also fails on a
scripted defect in `tests/checker/test_promise_check.py`.

## Found by review instead

- A retried POST rewrites an identical row, which SQLite need not sync. After a kill between write
  and fsync, the retry could be acknowledged from the page cache. Stores now sync their log when they
  open. This was not reproduced; it needs a kill and then a power loss within narrow windows.
- With a 15-minute interval and churn, an idle simulated fleet ran about 545 census waves per round.
  With a doubling interval it runs 15.
- The eviction limit of 10% an hour was an average. In a simulation of `RosterPlanner` alone, with 45%
  of 1,000 voters absent, the worst hour evicted 9.7%. After a 2-hour pause it evicted 18.4% (15.9%
  before 1727d59), because one epoch used an hour's allowance. Safety does not depend on the rate:
  the previous roster's quorum decides each change. None of 41,418 evictions in random schedules
  preceded the timeout.
- 0f3b868 caps evictions over a sliding hour. The same simulation now gives 10.0% after the pause and
  9.7% without it, and none of 39,179 evictions preceded the timeout. The window is one proposer's
  volatile state: with changes of proposer, the worst hour evicted 15.7% in random schedules, and 18.9%
  in a scripted one (a pause, a new proposer, another pause). Readmitted voters count twice in the
  cap's base, which gave 11.1%.
- Two tests in `tests/mesh/test_waves.py` were rewritten for several clusters. Their fixture draws
  signatures with replacement, and with seed 1 five copies of one signature form a second cluster.
  Their limits are unchanged, and the checksum test still fails if updates are dropped or duplicated.

## Limits and failures

- Lag, progress and the paused state are checked from 15 s after a logged phase starts, not during
  the random faults. Safety and durability are checked throughout.
- The client posts a lost timestamp again, so its probe can still get 409. Such a loss shows instead
  as a forecast whose origin went back, which is why both checks are needed.
- A restored old disk excuses everything acknowledged on that machine before, also what the copy held.
- The runs are shorter than the eviction timeout, so only the simulator tests roster changes.
- HTTP shows nothing about the wire; P5 is left to `meshfl audit`.
- gzip's window is smaller than one device listing, so run 1's record took 128 MB; xz takes 32 MB.
  Concurrent probes cut the final sweep from 169 s to 85 s.
