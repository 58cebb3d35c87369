# The fault campaign

## Problem

20,000 schedules must fit in about 10 minutes on 30 cores, which is 0.9 CPU-seconds each, and must
still reach repartitions, recoveries and commits at the wrong moment.

## Decisions

- **Faults are triggered by history events.** A commit lasts milliseconds, so random times rarely
  hit one. In 5,000 schedules, 5,628 faults started at a commit, 3,010 in the bootstrap, 2,868 at a
  repartition and 2,564 at a restart.
- **Real signatures and clustering, with a hash as the model.** A schedule then costs 0.6 to 0.8
  CPU-seconds (measured). As a cross-check, 48 runs of `meshfl simulate --random-faults` with the
  real model on 60 devices, half of them on `wisun-50`, all passed `meshfl verify`.
- **One sans-IO injector for both drivers**, so that a schedule means the same on real nodes.

## What it found (simulated)

No schedule within the fault model violated P1 to P3. All findings concerned progress.

| Seeds | Rate | Cause |
|---|---|---|
| 302 | 6 stuck in 1,600, with the next two rows | A lost beacon was never repeated, which left two adjacent trees without a quorum |
| 591 | | A 2-hour clock jump during a wave was taken as its duration. Timeouts grew to 6 hours |
| 39 | | After drift, a partition was kept although one of its clusters had 2 members |
| 2031 | 1 in 3,000 | Over a flapping link, a device received 7 epochs from a neighbor, but asked only its absent parent for the models |
| 46, 266 and 8 more | 10 in 2,400 | A lost or late beacon stranded a subtree until its lease expired, up to 60 s later |

The last row was at first invisible. The liveness phase allowed 120 rounds, and a history does not
show when links are up, so a device could be 50 rounds behind and pass. It showed only as a p99
recovery time of 53 s. The campaign now applies the 3-round bound whenever no fault is active.

Directed schedules (loss, duplication and reordering around a crash, or a flapping cut) measured the
fixes for that row:

| Variant | Failed schedules |
|---|---|
| Beacons repeated only to neighbors of unknown depth | 10 of 300 |
| Plus serial numbers on beacons, and repeats to the new parent after a move | 1 of 300 |
| Plus repeats to the children, which breaks parent cycles | 0 of 1,000 |

With these fixes, seeds 2,400 to 9,899 had no failure. Recovery took about 2.3 s at p50 and 10 s at
p99.

A seed reproduces a failure only on the code that had it: any change of timing gives another trace.
Seed 2031 stopped failing before its cause was fixed, so it does not confirm that fix.

## Beyond the fault model (simulated)

300 schedules, before epoch numbers were skipped after a blackout:

| Simultaneous old and empty disks | Schedules | Forks | Stuck |
|---|---|---|---|
| An intact disk is always reachable | 65 | 0 | 8 |
| Otherwise, on under three quarters of the nodes | 138 | 0 | 5 |
| Otherwise, on three quarters or more | 97 | 33 | 42 |

Only 2 of the 33 forks halted a device. With the random skip, the same 300 schedules still fork 33
times, and 7 halt a device. Two (seeds 3 and 109) serve two models under one version number. In
both, the old disks date from before the bootstrap, which skips no numbers.

## 20,000 schedules on the rewritten protocol

| Commit | Schedules | Failures |
|---|---|---|
| eb67579 | 19,000; a bug in the weight check ended the other 1,000 | 2 stuck, 2 lagging, 1 device error, 7 cluster minorities |
| 8bc21e6, with that check fixed | 20,000 | Seed 7065 stuck, fixed in 42aad1c. Seed 8765 lagging, not diagnosed |

The 7 minorities went away by a change of the check, not of the protocol: members that miss the bootstrap
are in no count until they are heard, so a minority of the true members can train.
[Counting each device before it joins](roster.md) closed that gap, and the check has no allowance now.

| Seed | Failure | Cause and fix |
|---|---|---|
| 8765 | 126 reconnected devices lagged 4 rounds | Their orphaned top asked 20 descendants for a path one at a time, and so did each of 3 reversals. On stream links each refusal now triggers 4 requests |
| 30159, 30628 | `verify` reported an overstated vote | The history lacked a confirmation whose commit a repartition overtook |
| 42542 | No quorum, for good | A restarted device received a LinkUp that was queued for its previous boot, and no LinkDown. Its parent never heard of it. A start now discards the queued messages |

At 2d4ed4e, seeds 0 to 19,999 all pass, with 711,728 saved versions.

On radio, the first 200 schedules passed without a change. The campaign's fleets were too small for
the one radio bug found in the same period, an election that kept returning to a rootless tree at 20,000 devices.

At b1ddfa4, radio seeds 0 to 499 pass. Seed 489, with 1,164 devices, takes about 8 minutes of CPU time, which
is 3 times that of a larger fleet and is not explained.
With message priority forced on for small hosts, 1,000 stream schedules pass.

## Independent review of changed tests

A reviewer (a model that wrote none of the changes) read every edit to an existing test between 20e1398 and de3a28e.
A replacement counts as equally strict only if it rejects the regressions that the original rejects, so each changed
limit was run against a weakened protocol. Figures are simulated.

| Test | Change | Finding | Result |
|---|---|---|---|
| `test_a_tall_tree_decides_a_proposal_before_its_deepest_devices_have_voted` | Under 0.6 times the first proposal became under 0.7 times a run without a sweep | The old ratio is 0.52 to 0.61 on 6 seeds, so its limit was inside the spread. A run without a sweep takes 0.93 times the first proposal on average, so 0.6 corresponds to 0.65, and **0.7 was weaker** | The limit is 0.65. The protocol gives 0.60 to 0.63, and a sweep of 72% of the height 0.71 to 0.76 |
| `test_retries_of_a_whole_subtree_are_merged_and_expire` | Under 580 messages in all became under 29 per relay | **Weaker:** with a pause that never grows, 706 to 808 messages pass, at 24 to 27 per relay. **The protocol fails the old limit on the test's seed,** with 609. That limit was inside the spread: 8 seeds give 537 to 609, and gave 477 to 582 when it was written | Both limits apply: the new one to each of seeds 0 to 7, and the old one to their mean. The mean is 556, up from 525; the constant pause gives 773 |
| `test_the_promises_hold_on_imperfect_links` | A model within 900 s became 600 s again | Stricter. The time is now exact instead of rounded up to 30 s, which decides no case: they take 124 to 203 s | Accepted |
| `test_round_trips_of_an_orphan_whose_neighbors_all_refuse` | Exactly 3 round trips on stream links and 20 on field links became exactly 4 on both | Still exact, but the schedule changed: **on stream links, a search of 20 neighbors takes one more round trip.** The fault behind it, seed 8765, stays in `tests/simulator/failed_seeds.txt` | Accepted as a [change of design](mesh-rules.md) |
| `test_a_neighbor_that_started_after_the_flood_gets_an_answer_to_its_own` | Deleted | The flood and its message field were removed | Accepted |
| `test_an_interrupted_append_is_no_damage` | Uses the commit count of the previous commit | That is what an interrupted commit leaves. A new test covers the other count | Accepted |
| The 24 schedules without a member table, and `test_membership.py` | The roll call is disabled instead of the table | Same seeds and checks; no device has an entry | Accepted |
| `test_a_long_history_is_indexed_once_and_searched_in_pages`, `test_a_death_on_a_reversed_path_causes_no_election`, and those of preloading, garbage collection, parent choice and import errors | Follow renamed or extracted code | Equal or stricter | Accepted |

Doubling the relay's pause, instead of adding a hop time, was expected to lower the retry messages. It gave 652 on the test's seed.

## With markers, the member table and the rules on stalls

Simulated. Each cell gives the failed schedules.

| Commit | Default, seeds 0 to 19,999 | `--radio`, 0 to 999 | `--no-member-table`, 0 to 999 |
|---|---|---|---|
| 85a493a | 13 `stalled_cluster`, 1 `no_version` | 5 `stuck` and 1 `stalled_cluster`, of 960 | 12 `stalled_cluster`, of 960 |
| ee94e2c | 1 `no_version`; 744,788 saved versions | 1 `wrong_weight` and 2 `device_error`, of 999 | 15 `stalled_cluster` |

Radio seed 489 was stopped unfinished at ee94e2c after 5 minutes. At 85a493a its batch, seeds 480 to 519, did not finish either,
and the same batch of `--no-member-table` did not run. Between the rows, 4c29e41 corrected three false alarms of `stalled_cluster` and
`no_version`, so the first column's improvement is not the protocol's alone.

| Seeds at ee94e2c | Failure | Cause and fix |
|---|---|---|
| Radio 471 | A saved version held one update twice | A link remembered only its peer's previous incarnation. A packet that was delayed across two changes of it counted as a new incarnation, and its reply was delivered again. A link now remembers 32 |
| Radio 71, 302 | A message failed to decode | The same, with the last fragment of a message. With the fix, these three and radio seeds 0 to 59 pass; the others were not repeated |
| Default 5970 | One device had no version for over 3 rounds | Not diagnosed |
| `--no-member-table` 105, 175, 214, 259, 317, 420, 469, 485, 502, 511, 543, 591, 761, 875, 984 | A cluster with a connected majority got no version for 4 to 8 epochs | In 12, the record's [member count was too high](../docs/concepts/consensus.md#the-first-count) for a majority. In 214, 591 and 761 a majority even of that count voted; not diagnosed |

### Radio seed 489

It is long, not endless: 1,164 devices spend 15,000 simulated seconds in flapping cuts, and simulated time never stops
advancing. Counting messages by type found one needless flood. In one span of 500 s, 118,000 of 198,000 messages were join
retries: a relay repeated its 256 stored retries at each change of parent, and the receiver stored and forwarded the
duplicates. With retries merged into one set per head, that span has 102,000 messages, with retries outside the top
six types. The seed then passes after 467 s of CPU time on a busy machine. The flood was not what made it slow: reaching
13,000 s took 324 s before and 344 s after.

The `--no-member-table` rows are continued in [member counts](member-counts.md#large-fleets-on-radio).

## Seed 1804

With the upper bound on a new partition's counts, 19,999 of 20,000 schedules pass. Seed 1804 also fails at 3ed5751, with
`stalled_cluster`: m4-3 gets no version in epochs 774802 to 774806, although the record counts 5 members and all 5 train and
vote. It follows a rename, a repartition and a power loss, under a cut that flaps every 1.8 s. It passed at 0112fbb, and
has not been traced.

## 20,000 schedules for release 0.5.0

At d30965e1, seeds 800,000 to 819,999 ran with the compiled build. One failed, seed 816370, which also fails at 26106f47. A device that was enrolled during a flapping cut voted as empty in epochs 6 to 8, was
confirmed by epoch 8, and first served version 9, one round beyond the bound. Why epoch 7 did not confirm it was not traced. [It is fixed now](bugs/enrolled-during-flapping-cut.md).
