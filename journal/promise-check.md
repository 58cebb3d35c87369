# The independent promise check

**Problem.** Histories are written by the code under test, and a simulator's disk is a model. The
promises need a check that sees only what clients see, on machines that really lose power. Its
author wrote none of the protocol or runtime.

## Design

The documented promises are the checks in `verification/promise_check/results.py`: 19 up to run 15, then 23.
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

## After the rewrite of the protocol, links, transport and storage

Checked again by someone who wrote none of the new code, on virtual machines with a separate client.
The 19 checks and their limits are unchanged, except that `one_epoch` now ignores the new `health`
field of `/v1/fleet`, whose age differs in every response.

### Stream transport

9 one-core machines, 1,800 devices, round interval 1 s, MTU 1500. Two seeded schedules drew faults
2.5 s apart: power loss on one machine or all, kills, clean restarts, pauses (also of the proposer),
two-way, three-way, one-way and bridged partitions, lossy links with slow disks, full disks, and old
and empty disks on two machines, including old copies of a sealed disk. A 60 s cut and a blackout
followed. No machine was destroyed.

| | Run 5 | Run 6 |
|---|---|---|
| Commit | 5cdface | 1ccd309 |
| Faults (the same seeds; run 6 swapped the schedules' order) | 98 | 98 |
| Requests | 427,104 | 358,450 |
| Saved versions, none lost | 4,979 | 3,151 |
| Devices that changed cluster | 85 | 60 |
| Acknowledged readings on surviving disks, all present | 133,405 | 101,569 |
| Copies that a witness with a replaced disk did not restore | 9 | 1 |
| Time until within 3 rounds: after the long cut / the last blackout | 0.7 / **16.4 s** | 0.6 / **15.1 s** |
| Failed checks (`meshfl verify` passed) | `lag`, `available` | `lag`, `available` |

**Run 5 failed `lag` and `available`.** After the last blackout, no device served a model for 16.4 s;
the limit is 15 s. The first epoch was decided after 3.8 s, but the next collect wave took 13.1 s.
About half of the devices on the proposer's node logged their commit 12 s after they had persisted it,
while that node acknowledged 181 posts within 0.18 s each. So neither its disk nor its event loop was
blocked. A file copy to the machines was a wrong guess: run 6 stalled for 12.5 s without one.

Restarting run 6's disks with a count of messages by type showed the cause. After a fleet-wide
restart every witness starts a restoration, and a node delivered over 30,000 `RestoreRequest` and
`RestoreReply` messages a second; the sampled replies were empty. A host runs jobs only in a slice
without messages or timers, so its 16 queued batches waited meanwhile.

### Disks and planned restarts

6 one-core machines, 1,200 devices, round interval 1 s, under the same load. Round times are the
gaps between the first responses that showed each epoch. Each disk fault lasted 20 to 25 s.

| | 199b072 | 1ccd309 |
|---|---|---|
| Requests; violations (no cut was exercised) | 100,283; 0 | 174,883; 0 |
| Mean / longest round without a fault | 1.02 / 1.48 s | 1.03 / 1.55 s |
| One disk at 10 IOPS | 1.01 / 1.36 s | 1.02 / 1.53 s |
| Another at 20 IOPS | 0.99 / 1.42 s | 1.00 / 1.37 s |
| One disk frozen with `fsfreeze` | 1.04 / 1.94 s | 1.06 / 1.83 s |
| Until a slow or frozen disk's devices said `paused`; their forecasts were stale too | 2.1 to 2.7 s | 2.4 to 3.8 s |
| The same for a full ext4 disk | Not in 25 s | 3.8 s |
| All 6 disks replaced in turn, waiting for `/readyz`: versions lost | 0 of 2,097 | 0 of 3,786 |
| Versions that one witness did not restore | 2 | 0 |
| 2 nodes down, the other 4 restarted cleanly in turn: longest gap between epochs | 3.0 s | 2.9 s |

The first run found two bugs. On a full disk only `readings.sqlite` failed, so posts got 503 while
the devices said `training` (fixed in 3f50d5d). And a version that was announced with two sets of
witnesses was restored only to the first (89f385e). In that run, the disk at 20 IOPS also paused a
cluster for lack of members, as documented.

### Field transport

200 one-device DTLS nodes on 20 two-core machines, default settings except a round interval of 20 s.
Between machines: MTU 1500, a round trip of 130 ms plus up to 40 ms, 5% loss each way, 2% reordering,
1% duplication and no bandwidth limit. 109 of the 2,000 links lay inside a machine and had none of
these. Faults: a 60/40 cut, the same in one direction only, the proposer and 20 nodes killed for 60 s
and returned on the same, old or empty disks, and a blackout. Run 7 also made 538 links one-way. The
settling time is the radio testbed's, 90 s.

| | Run 7 | Run 8 | Run 9 (cuts only) |
|---|---|---|---|
| Commit | 5cdface | 1ccd309 | 8bc21e6 |
| Requests | 624,298 | 613,253 | 207,256 |
| Time to model on all nodes, from exec | 40 s | Over 38 s | Over 47 s |
| Saved versions, each on all its witnesses | 395 | 391 | 133 |
| Acknowledged readings on surviving disks, all present | 60,697 | 59,377 | 20,835 |
| Until the minority began to say `paused`: two-way / one-way cut | **122 / 173 s** | 71 / **136 s** | 41 / 59 s |
| Time until within 3 rounds: after a cut / kills / the blackout | 6.3 / 60 / 79 s | 3.4 / 42 / 61 s | 3.4 s |
| The round in which the proposer was killed | 95 s | 63 s | |
| Failed checks (`meshfl verify` passed) | `minority_reason` | `minority_reason`, `available` | `available` |

Consecutive runs overlapped on the same machines.

**Run 7 failed `minority_reason`.** The minority committed nothing, but all of its 80 devices said
`training` for 6 to 8 round intervals. The majority noticed each cut within 30 s. 41460cb reports a
pause once waves are overdue, and run 9 passed that check.

**Runs 8 and 9 failed `available`** because their schedule began the first cut at a fixed time, before
any model existed, and requests for a model then got the documented 503. Later runs start faults only
once every device serves a model.

### Promises that these runs do not check

Update weights, the validation bound, cuts that last hours, revocation and replacement, clock skew,
corrupt disks, errors in a model's code, and P5 on the wire. Simulated or local tests cover them.

## After the changes to membership, fleet control and radio rounds

Checked again by someone who wrote none of the code. Fleets, checks and limits are those of
runs 5 and 7. Since run 6, a queued computation waits for at most 16 slices of messages.

### Stream transport

The fault lists of runs 5 and 6 had not been kept, so two new seeded schedules drew 98 faults of the
same kinds at the same rate. The 60 s cut and the blackout followed. All runs below had the same seeds
and times; run 14 drew other machines for many faults.

| | Run 10 | Run 12 | Run 14 |
|---|---|---|---|
| Commit | 185e646 | c94c5a5 | b1ddfa4 |
| Requests | 377,462 | 383,842 | 360,307 |
| Saved versions, none lost | 4,752 | 4,643 | 4,585 |
| Devices that changed cluster | 78 | 63 | 58 |
| Acknowledged readings on surviving disks, all present | 123,723 | 126,452 | 116,730 |
| Copies that a witness with a replaced disk did not restore | 4 | 0 | 0 |
| Time until within 3 rounds: after the long cut / the last blackout | 1.7 / 4.5 s | 0.7 / 4.5 s | 0.5 / 5.5 s |
| Failed checks (`meshfl verify` passed) | `committed` | None | None |

**Run 10 failed `committed`** in 30 responses. A repartition dissolved a cluster while one node had a
slow disk and lossy links. Its 3 members there were counted in no new cluster for 5 epochs, and
reported `epoch: null` while they served their last version. 5175727 reports the last epoch as a member
instead. No response of runs 12 and 14 showed that state, so the fix was checked in 149 campaign schedules
with drift: 17 showed the defect before it; after it none did, and 19 showed the new state.

### Field transport

Run 7's faults, and 90 s with the disks of 3 machines (30 nodes) at 10 or 20 IOPS. Run 13 added 190 s
with one machine at 10 IOPS, because run 11 had only 2 rounds with slow disks.

| | Run 11 | Run 13 |
|---|---|---|
| Commit | 185e646 | c94c5a5 |
| Requests | 517,368 | 631,765 |
| Time to model on all nodes, from exec | 35 s | 38 s |
| Saved versions, each on all its witnesses | 362 | 476 |
| Acknowledged readings on surviving disks, all present | 28,305 | 34,581 |
| Until the minority began to say `paused`: two-way / one-way cut | 23 / 61 s | 21 / 60 s |
| Time until within 3 rounds: after a cut / kills / the blackout | 6.3 / 38 / 36 s | 5.9 / 32 / 42 s |
| The round in which the proposer was killed, between decisions | 90 s | 68 s |
| Mean / longest round with 3 slow machines | 39 / 44 s | 23 / 26 s |
| The same with one slow machine | | 22 / 27 s |
| The same with 538 one-way links | 31 / 59 s | 32 / 49 s |
| Failed checks (`meshfl verify` passed) | None | None |

The client posted half as often as in run 7, and no device changed cluster. In run 11, slow disks
lengthened the time from a commit to the next round's training from 5 s to 16 and 19 s. Run 13 did
not show that, and the cause was not determined. Run 13 precedes 773fde7 (elections on field links), c614342
(model selection) and 2096248 (node memory), and was not repeated after them.

### Operator commands, on local processes

Followed from the manual alone, at 185e646. `meshfl verify` passed after each row.

| Scenario | Result |
|---|---|
| 9 nodes under load: `fleet freeze`, `rollback`, `resume` and `set horizon` or `model`, with a node down, a 6/3 cut, old and empty disks, and two blackouts | As documented; all 19 checks passed on 17,653 requests |
| `init --installed` with 5 of 12 one-device nodes | 3 first voters and all 7 others did not start; 4 did. Cut off later, those 4 paused |
| `fleet start` with 7 of 10, one of them cut off | The other 6 started, a second list was refused, and all 10 trained after the heal. The waiting reason had wrong counts, fixed in 3288a9f |
| 90 devices, 4 different cuts of 20 s or more, with 30 enrolled on a majority and 30 on a minority | Each minority of the fleet or of a cluster paused, also with 50 voters and 30 newcomers against 70 voters |

### Review of the changed fault tests

| Change | Verdict |
|---|---|
| The rewritten `MinorityCheck` | Stricter. On 90 schedules with each of two seeded bugs, it found all that the former check found, and more in 14 cases; neither gave a false alarm. It does not count a device whose last commit was a survey's epoch |
| Replaced tests of the roster's seats | Sound: they forbid any eviction without a revocation |
| A revocation reaches every simulated node at once | Narrower than reality. With delays of up to 10 rounds per node, 266 schedules with replacements passed too; the campaign itself has no such delay |
| `verify` accepts `Confirm`, and a first quorum of installed devices | Sound, and both now have failing cases. The list comes from the proposer, but over half of the roster is recounted anyway |
| Weights are judged within a model's own cluster | Sound |
| A settling time of 90 s on radio | Sound: 4.5 rounds, against 15 on `stream`, and unchanged after run 7 failed it. It does not affect safety checks |
| `one_epoch` ignores `health` | Sound: the epoch's hash and all other fields are compared |
| The lost head also loses its copies in flight; a rejected candidate commits the head again | Sound |
| The dead-neighbor test used only a link without losses | Narrower; the original case is restored |
| Window means are compared within 2^-15 instead of exactly | Follows from storing 3 bytes per load |

## After markers, the member table, sampling and load shedding

Checked by someone who wrote none of that code, on local processes only: 32 cores at a load average
of 14 to 109. Run 15, the unchanged default run at 85a493a, passed the 19 checks on 33,215 requests.

| New promise | Check |
|---|---|
| A 503 with `Retry-After` had no effect | `reading_shed`: each stored reading is from a post without that response. A burst of 400 padded posts gets about 365 refused |
| A ready witness has restored its versions | `model_restored` |
| Any node lists saved versions | `fleet_versions` |
| A member count may be too high, never too low | `member_count` |
| A restored backup forks nothing; a slow node or a training sample changes no promise | The former checks, under the new faults and settings |
| Fork detection, copies of a node, conflicts of signed changes, fleets without a member table | Not checked from outside |

| Schedule | `python -m verification.promise_check.local_run OUTPUT --all-faults` with |
|---|---|
| A | `--devices 900 --faults 30 --seed 1 --cut-seconds 70 -- --set training_sample_size=12` |
| B | `--devices 180 --faults 20 --seed 2 --round-interval 5 --settling-seconds 90 -- --transport dtls` |
| C | `--devices 4500 --faults 30 --seed 3 --cut-seconds 60 -- --set training_sample_size=100` |
| D | `--devices 900 --faults 30 --seed 4 --cut-seconds 70` |

"Radio" is `python -m benchmarks.radio_testbed.faults --devices 30`. `meshfl verify` passed after every run.

| Run | Schedule | Commit | Requests | Saved versions | Repartitions; movers | Failed checks |
|---|---|---|---|---|---|---|
| 16 | A | 1b99ea4 | 121,059 | 2,077 | 4; 22 | `member_count`, 4 of 2,309 |
| 17 | B | 1b99ea4 | 322,439 | 1,189 | 6; 82 | `member_count`, 61 of 1,336 |
| 18 | A | fe45812, first fix | 196,398 | 3,197 | 6; 45 | `member_count`, 7 of 3,527 |
| 19 | Radio | fe45812, first fix | 181,881 | 112 | 4; 30 | `available`, 4 of 65,512 |
| 20 | A | 9903317, both fixes | 171,945 | 2,938 | 8; 39 | None |
| 21 | B | 9903317, both fixes | 369,839 | 1,268 | 7; 96 | None |
| 22 | C | 30dc54d | 176,956 | 2,033 | 1; 18 | None |
| 23 | Radio, `--faults cut blackout` | cf198a8 | 79,883 | 79 | 3; 20 | None |
| 24 | D | cf198a8 | 163,995 | 2,632 | 6; 33 | None |
| 25 | D with 16 faults and a cut of 18 s | c212f42 | 106,300 | 1,536 | 2; 17 | None |

**Runs 16 to 18 failed `member_count`.** A mover serves its new cluster from the epoch that admits it,
but `/v1/fleet` counted it there only from the next: 5 members where 8 served, for one round. The record
holds such devices in `joining_count`, so only the count for clients was changed. The first fix moved
labeled movers. Run 18 showed two more cases above 512 devices: the estimate in the epoch of a
repartition, and movers without a label in the next. The second fix, dba07bd, always adds
`joining_count`. That upper bound equaled the estimate in the first partition of 900 and of 20,000 regional
devices; it was not measured on a continuum.

**Three errors were in the new parts of the check.** Run 19 gave `/v1/fleet/versions` the client's
timeout of 5 s, although the manual allows 60 s; the other 26 listings took 2.4 to 5.1 s over the radio.
Only that request now has 60 s. Run 17's settling time did not reach the checker, which applied 15 s:
its minority said `paused` after 13 to 26 s. The table has the same record, checked with the 90 s of
all earlier `dtls` runs. A first attempt at schedule D ended when it tried to back up a blank disk.

### Devices that stayed unconfirmed

A run of `benchmarks/runtime/version_gaps.py` before a055165 (20,000 devices, 5 nodes, back-to-back rounds) had
failed `no_version` for 143 devices. Its history shows the return of the proposer's node after a kill; a
crash loop was a wrong guess. The late devices were mostly the node's highest indexes, and were confirmed
under an epoch that they had committed seconds before. Both fit signatures that wait in
index order behind training, which a055165 no longer waits for.

| Restarts by epochs until confirmation: 1 / 2 / 3 or more | Parent of a055165 | After it |
|---|---|---|
| 5 crash loops | 38,188 / 5,969 / 0 | 29,081 / 5,225 / 0 (85a493a) |
| 6 kills and returns of the proposer's node | 26,667 / 10,935 / 578 | 20,591 / 17,843 / 0 (4ea9cca) |

These are one run each, and other commits lie in between. The old code showed the delay in one of
6 returns, and never beyond 3 epochs, so the violation itself was not reproduced. A device without a label
still needs its signature; a node that was killed right after the first partition was confirmed within 2 epochs.

In the crash loops at 85a493a, 10 devices that restarted on other nodes served only after 4 epochs: 76% of
their cluster was on the crashing node. One gap between versions was 16.7 s, 5.4 times the normal one. A collect
wave timed out at a load average of about 70 while the returned node was unconfirmed, and two clusters skipped a version.

## After the standby root, marker lists and the member table on field links

Checked by someone who wrote none of the code, with the 23 checks and their limits unchanged. Three fleets ran at once on
9 two-core virtual machines, so each fault hit all of them. Their clients had a four-core machine, and used TLS. The MTU
was 60,000, and links had no delay or loss outside the faults. Processor speeds can differ by a factor of 2.

| Fleet | Transport | Devices / nodes | Round interval | Settling time | Posts a second per node, at most |
|---|---|---|---|---|---|
| S | `stream` | 1,800 / 9 | 1 s | 15 s | 30 |
| D | `dtls` | 630 / 9, so the member table has to fill | 5 s | 90 s | 30 |
| O | `dtls` | 45 / 45 | 10 s | 90 s | 2 |

| Run | Commit | Faults | Requests: S / D / O | Verdict |
|---|---|---|---|---|
| 26, a rehearsal | 6db0d50 | A kill of the proposer, a backup, a full disk, a cut of 5 s, a blackout | 60,484 / 61,429 / 30,685 | Incomplete, no violation: 21 / 18 / 18 checks exercised |
| 27 | bf38310 | See below | 434,693 / 449,210 / 234,666 | **S failed `member_count`**; D and O passed |
| 28 | 762a441 | A kill of the proposer, a blackout | 68,306 / 70,016 / 37,535 | Incomplete, no violation: no cut, so 21 checks exercised |

`meshfl verify` passed for all nine, in runs 27 and 28 with `--faults-end-time`. Run 28 followed five changes to field
links (c7ee1ab to 4659ace), and was shortened to 2 minutes for lack of machine time. So those changes were not checked under a cut.

Run 27 cut off 3 machines with all proposers for 120 s. After 120 s without faults, a fixed list of 35 followed in 350 s:

- power loss on one machine (5, one with a slow disk) and on all (1), a crash loop, 3 kills and 3 pauses of the proposer,
  a pause of a machine, and 5 planned restarts, two of them inside a bare majority;
- a three-way, a bridged and a one-way cut of 8 to 10 s, a 5/4 cut of 44 s, 5% loss on all links, and 2 bursts of posts;
- disks at 10 and 20 IOPS, a full disk, and on two machines 2 old disks (one sealed), 2 backups and 2 empty disks.

Then came 120 s without faults, a power loss on all machines, and another 120 s. The posted readings caused
repartitions, also among the faults.

| Run 27 | S | D | O |
|---|---|---|---|
| Saved versions that a client saw, none lost | 6,790 | 1,264 | 459 |
| Changes of the set of clusters; movers | 6; 90 | 10; 104 | 4; 38 |
| Acknowledged readings on surviving disks, all present | 129,753 | 140,477 | 32,508 |
| Until the whole minority stopped saying `training` | 0.3 s | 13 s | 14 s |
| Time until within 3 rounds: after the long cut / the faults / the blackout | 0.8 / 4.9 / 8.4 s | 0.4 / 7.2 / 17 s | No lag / 9.5 / 13 s |
| Longest gap between epochs | 11 s | 43 s | **126 s** |

**S failed `member_count`** in 2 of 7,210 counts: 111 devices reported a cluster that counted 110, and 8 one that counted 7.
Both were in the epoch of a repartition, which committed no version, and the next epoch had the right count. In each,
a device entered the cluster and left it two epochs later, as one with a drifting signature does.
The likely cause is the bound of [one radius around a supernode](member-counts.md), which was measured only on static
fleets. The surveys were not kept, so they could not be replayed. But `compute_ratios` of the former benchmark `survey_counts.py` shows the
defect without any fault: with 60 of 1,800 signatures moved a random part of the way to one new point, 7 of 420 clusters in
40 trials were undercounted at 1 radius, 1 at 2, and none at 3. A larger multiple would be no proof either, and overcounts
more. **It is not fixed**, and the manual now lists it. Whether a version can be decided under such a count was not examined.

**O's majority did not train during the long cut,** which no check requires. Its 30 nodes formed trees of 10 and 20.
The only links between them were two of one node, which had never been up. That node had 14 absent neighbors, and
tried 4 of them in 120 s, all behind the cut. The first epoch came 2 s after the heal. D resumed 17 s after the cut
began. The [search is now faster](mesh-rules.md#the-search-for-absent-neighbors). A simulated test reproduces the case; the
machines did not run again.

| Recent change | What these runs show |
|---|---|
| Standby root | Only its effect: S had no gap over 5 s at a kill or pause of the proposer |
| Vouched votes | S's bare majority went on through both planned restarts, with gaps of 5.4 and 5.8 s. No check requires that |
| Marker lists | Restarted devices caught up. Whether a proposal listed a nonce is not visible from outside |
| Member table on field links | D and O passed `one_cluster` and `member_count`. A table that needs several epochs, above 1,024 devices, was not run |
| Detection of truncated logs | No false report after any power loss. No log was truncated on purpose |

Besides the full disk's errors, the only warning in runs 27 and 28 was `deleting the corrupt cache`, after a power loss. Still not checked from
outside: forks and copies of a node, enrollment, revocation and `recover`, fleet control, suspension of a starved node,
training samples (all fleets were smaller than the default sample), clock skew, corrupt files, and P5 on the wire.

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
- No run changes the roster: runs 1 to 4 were shorter than the eviction timeout of that time.
- HTTP shows nothing about the wire; P5 is left to `meshfl audit`.
- gzip's window is smaller than one device listing, so run 1's record took 128 MB; xz takes 32 MB.
  Concurrent probes cut the final sweep from 169 s to 85 s.

## After the fixes

The undercount has since been [replaced by an upper bound](member-counts.md). The check on separate machines has not been
repeated with that, or with the new search for absent neighbors.

## After recorded holders and replicas

Checked by someone who wrote none of the code, with a load client and a checker outside this repository. Local processes shared 3 saturated cores with other fleets.
The 33 kinds of fault and operator action included blackouts, one-way cuts, blank, old, corrupt, slow and full disks, churn, revocations and rollbacks; clock skew occurred only on `stream`.
Each run also replaced every disk in turn, as soon as all nodes were ready. `meshfl verify` passed after each.

| Run | Commit | Transport | Devices / nodes at the start | Episodes | Requests | Saved versions | Failed checks |
|---|---|---|---|---|---|---|---|
| 29 | 21a206bb | `stream` | 30 / 6 | 27 | 72,030 | 2,530 | None |
| 30 | 21a206bb | `dtls` | 20 / 5 | 23 | 58,183 | 958 | Ready within 60 s, 1 of 25 |
| 31 | 10549c53 | `stream` | 30 / 6 | 18 | 49,995 | 2,213 | Three witnesses are listed, 1 of 66,272 |
| 32 | 10549c53 | `dtls` | 20 / 5 | 17 | 38,877 | 816 | Ready within 60 s, 1 of 18 |

No version or acknowledged reading on a surviving disk was lost, no chain forked, and no served version fell.

**"A ready witness lists its version" was replaced,** since only replicas are refilled. Two seeded bugs test its successors.

| Rule | Checks, all passed | Failures if a replica is ready before its pull ends | If it never pulls either |
|---|---|---|---|
| While all nodes are ready, each version is on 2 nodes | 87,107 | 8 of 1,332 | 146 of 477 |
| It is on 3 nodes | 87,107 | 187 of 1,332 | 224 of 477 |
| Replacing 23 disks, one at a time, loses none | 10,348 | 0 | 76 of 445 |
| A holder that kept its disk lists the version | 132,697 | 0 | 0 |

**Both late readiness checks are the pull's budget, not a stall.** Each followed a blank disk, with over 800 kB of models to pull, and all devices served meanwhile.
Run 30's fleet was then restarted, and that disk was replaced twice more. Its listing grew by a steady 15 versions a second, including new ones, and it was ready after 76 s.
With 10 times `FIELD_BUDGET_BYTES`, it was ready after 18 s. The manual states that rate, so neither the system nor the check's limit was changed.

**Run 31 found a wrong listing, which was fixed later.** After a corruption of its store, a node listed one of its own devices as a version's only holder, although the record names three others.
`ChainIndex` indexes a salvaged store again, and treats a version without its row of holders as one of release 0.4. The model was intact, and the 6 other nodes listed the right holders.

**Under 5% churn, 2 of 300 epochs of 800 devices skipped a cluster** at 21a206bb, on the same cores. That history was not kept. Two further runs skipped none in their first 237 and 166 epochs, and
7 in the next 102, once two more fleets had started on those cores. Each of the 7 followed a collect wave that timed out or a tree that had lost a whole node, and the logs show peers that were silent beyond their timeout.
That points to starvation, but does not prove it for the first run.

## After the first count, the commit notice and the sample of 256

Checked by someone who wrote none of the code, with `local_run.py` on 9 local processes and saturated cores. `meshfl verify` passed after each run.

| Run | Commit | Options | Requests | Saved versions | Failed checks |
|---|---|---|---|---|---|
| 33 | a438a994 | `--all-faults --faults 20 --seed 1401` | 80,911 | 1,338 | `model_restored`, 31 of 4,014 |
| 34 | a438a994 | Schedule B with `--seed 1402` | 274,429 | 1,138 | `model_restored`, 19 of 3,414; `witnesses`, 21 of 2,276 |
| 35 | 08577c17 | `--all-faults --devices 3600 --faults 24 --seed 1403` | 73,443 | 716 | None |
| 36 | 08577c17 | Schedule B without `--all-faults`, with `--faults 14 --seed 1404` | 181,778 | 771 | `available`, 1 of 59,331 |
| 37 | b5bb7c69 | `--all-faults --devices 900 --faults 20 --seed 1405` | 62,342 | 868 | None |

**Two checks predated recorded holders, and were replaced.** `model_restored` now requires each model on 3 nodes while all are ready, as in the section above.
`witnesses` now judges membership in the epoch before the version, as `meshfl verify` does: in all 21 cases, a holder moved in the epoch that committed its model.

**Run 36 failed on a 503 of `/readyz`,** 118 s after a blank disk. That replica then lacked only the last round of the last chain in its pull. After a restart, all nodes were ready
within 26 s. The manual promises no time for this, but the check is unchanged, so a `dtls` run with a blank replica can fail it.

| Simulated | Cases | Found |
|---|---|---|
| Campaign from seed 914000, `--defer-count` | 300 | [An undercount](bugs/undercount-after-futile-survey.md). In seed 914105, a generation counted only labeled survivors at first; its collect wave now asks for all labels |
| From seed 917001, `--min-devices 9000` | 3 | A generation's first round had no training sample; fixed |
| From seeds 915000, 916001 (`--radio`), 918001 (`--regions`) and 919001 (`--partial-drift`) | 600 | Nothing |
| Faults that never heal, in the first epochs, on `lan` and radio | 244 | No stall of a connected majority. Two undercounts are the open issue of a restart with a changed signature |
| The same in a running fleet, with one-way cuts, flapping links and frozen disks at the root and its standby | 195 | No stall, and no lag over 3 epochs. The longest gap was 5.2 rounds, as at 22ad8368 |

## Review of the replaced checks

By someone who wrote neither the checks nor their code.

| Check | Planted violation | Verdict |
|---|---|---|
| `check_witnesses` of `meshfl verify` | A witness is absent, a learner, or in another cluster from the epoch before its version | All found. It is stricter than before, by the learners |
| `witnesses` | A witness is in another cluster before and after an epoch that no poll saw | **Missed,** and so was every version after a blackout's gap. It now uses the last response before the version |
| `model_restored` | A node with a replaced disk lists a version, but returns no model | **Missed** while 3 other nodes had it. `model_listed` is a new check |
| Rounds of `benchmarks.radio_field` | Counting also the connected members that skip the version or never serve | Equal in all 31 rounds of two runs of 500 devices. The former rule gave 195 s instead of 24 s for the round that a cut's minority served late, and 25 s instead of 68 s for a failed attempt (simulated) |
| Loss in `benchmarks.radio_testbed.simulated` | None | At a setting of 10%, it loses 10.0% of 300,000 frames, and 9.9% of those after a loss, as the testbed does |

**The 503 of run 36 is the pull's budget.** Run 38 repeated that schedule at 26106f47, and failed alike. The blank node was a replica of 5 chains, and pulled
12 older models of 2 kB in each interval of 5 s without a pause. It lacked 16 of about 280 at the probe. A phase has a third of the run's earlier rounds, so a
blank replica of over 4 chains fails at any settling time. The check is unchanged. Run 39, with `--devices 54 --all-faults` and the same seed, passed all 24 checks
on `dtls`, with 89,907 requests, an empty disk and a backup.

**An undercount after a blank disk.** 1,600 simulated schedules had faults in the first survey, signatures that change at a restart, a slowly filling member table and a
storm; 600 of them also had blank disks and cuts of a generation's proposer, 100 of those on radio. In one, a device answered the survey, lost its disk, and got the same
request again. It then relied on its second signature, which no count had. A device with a replaced disk now joins again instead. A power loss before the answer's write
can still have the same effect, if the boot is as quick and the signature changes; no schedule showed that.

## Figures at commit 07684d0f

Before release 0.4.0, three fleets shared 9 two-core virtual machines, with an MTU of 60,000 and no radio delays. Under load, they
had a cut of 120 s, 35 faults, a blackout and repartitions. The faults were power loss, kills and pauses (also of
the proposer), planned restarts, cuts, lossy links, overload, backups, and slow, full, old and empty disks.
`meshfl verify` passed for each fleet. The journal has the schedule and all runs.

| Transport | Devices / nodes | Round interval | Requests | Longest time to catch up | Checks passed |
|---|---|---|---|---|---|
| `stream` | 1,800 / 9 | 1 s | 434,693 | 8.4 s | 22 of 23: two of 7,210 member counts were too low by one |
| `dtls` | 630 / 9 | 5 s | 449,210 | 17 s | 23 |
| `dtls` | 45 / 45 | 10 s | 234,666 | 13 s | 23 |

No check requires the majority to train during a cut; `tests/mesh/test_contact.py` does. The checks also omit
forks, changes of the roster or of settings, clock skew, damaged files, and P5 on the wire.
