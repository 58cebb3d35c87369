# Recorded holders and replicas

## Problem

The log did not say who holds a version. Up to release 0.4, a certification wave named witnesses after the commit, and the next wave announced them.
Pair digests, Bloom filters, auditors, custodians, polls and successors then inferred what each disk should hold. Eleven bugs in this journal are gaps
between those mechanisms. The index had one entry per distinct witness list, so a round's CPU time grew under churn ([witness digests](witness-digests.md)).

## Design

`EpochRecord.chains` has one `Chain` per present or former cluster: the holders of its last version, its replicas, and its missing and lost rounds.

| Invariant | Rule | Code in `archive/` |
|---|---|---|
| 1. A named holder's disk has the version, as saved or as a candidate | A device answers a validation only after the fsync of its candidates, with cluster, version and parent. It deletes one only on proof of another outcome | `holder_rule.py` |
| 2. No two disks have different models under one cluster and version | A candidate becomes a version only if a committed record, or the `parent_hash` of a committed version, has its hash. Candidates have other keys and other file names | `node_archive.py` |
| 3. Each record names 2 present replicas per chain, if 2 nodes answered | An absent replica stays for 16 collect waves, beside any that were added. None leaves before its replacement has reported | `replica_plan.py` |
| 4. If all nodes are ready, each version that is not lost is on 2 nodes | A replica is unready while it lacks a round from before its head. After a boot or a revocation, a node waits for a record in which 2 replicas have reported | `readiness.py` |
| 5. A round counts as lost only if all voters were asked for it | One record lists it as missing, and every node that has it says so in the next collect wave | `replica_plan.py`, `reports.py` |

A store of an earlier release is indexed once. A version without an announcement takes its named witnesses, or else the node's first device.
The first new record has no replicas, so it names some, and they pull all rounds from whichever nodes have them. Chains that no record lists are reported by their nodes.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Is a replica a device or a node? | A node. One of its devices, the archive's *owner*, reports and pulls | A device: its restart on a running node would replace a replica whose disk is intact. So one part of the custodian remains |
| One replica set for the fleet? | One per chain | With 24 clusters, one field device would receive 24 versions per round, of a budget of 26 |
| Where is a candidate? | In a row of its own, with the model | In the device's state: a wipe, a salvage and `recover` all drop that |
| How does a holder learn a skipped outcome? | It pulls that round like a replica, and keeps it | A query of its own: a second mechanism that saves one model per skip |
| Who counts a round as lost? | The record | Each replica: a node that returns with that round could not know that it has the only copy |
| What does a replica report? | Its match index, and the runs of its rounds | The match index alone: the proposer could not tell which later rounds are missing |
| Is a new replica ready while the old ones are cut off? | No | Yes: one old replica could return and lose its disk, and the other lose its own while still cut off |

The last choice has a cost. A healthy node is unready during such a cut, which only a blank one was before. And a blank node that is no replica stays without its former versions.

## Exhaustive search

`python verification/holder_search.py --epochs N --inputs M` runs the real `NodeArchive` of one node against every log in scope. The rule and the archive were written first,
but the first search that finished ran after they were wired into the device, and before any simulation.

| Epochs | Inputs between two writes | States | Violations |
|---|---|---|---|
| 2 | 1 | 1,830 | None |
| 3 | 1 | 24,553 | None |
| 3 | 2 | 32,473 | None |

[Acknowledged saves](acknowledged-saves.md) has the later runs. It finds each of the 7 bugs in `verification/unsafe_holders.py`. It checks safety only, and missed two faults of liveness that `tests/rounds/test_skipped_commits.py` found:

- A holder saved an ended cluster's last version, and kept its other candidates of that round for good.
- The only holder of a round never asked for the next one, since the record already counted its round as lost.

Invariants 3 to 5 have no exhaustive search. `tests/archive/test_readiness.py` walks the real planner and readiness rules at random. The walks lose a version if incomplete replicas
are ready. They lose none without the wait after a boot (600 walks), which only matters if new replicas miss their records twice in a row. That rule rests on this argument and a unit test.

## Wrong guesses

- Readiness counted pulled rounds before their fsync. The earlier tests of staged rollouts and of old disks lost versions.
- A blocked pull backed off to 7 minutes on radio, and missed a holder's return for over 3 rounds. Each epoch now cancels the backoff.
- The repeated announcement of a paused cluster's head also made each member write. Without it, a disk that had failed again still voted, and a flapping one caused 70 epochs
  where the test allows 59. A member of a cluster without its majority now writes before each promise.
- The first search took each input and each write as separate states, and did not finish 2 epochs in 60 s.

## Results

Simulated with `python benchmarks/radio/fleet_rounds.py --devices 1000 --intervals 6 --seed N` for seeds 1 to 3, with the model `linear`, 8 clusters and the default churn.
No part of the change was measured by itself.

| | Before | After |
|---|---|---|
| Waves per interval, with the census | 5 | 4 |
| Mean bytes per device and round, by seed | 7.86, 7.46, 7.46 kB | 7.53, 6.77, 6.75 kB |
| Busiest device in the worst interval, by seed | 60.0, 45.7, 42.0 kB | 82.2, 44.4, 41.3 kB |
| Time to model, by seed | 35.4, 36.4, 35.0 s | 37.4, 35.2, 35.3 s |
| Lines in `archive/` | 3,290 | 1,868 |

The 82.2 kB are from one interval in which a second root appeared between two rounds, and caused 3 further censuses.
Each node on a validation's path now writes its candidates once more than before. That cost was not measured, nor any fleet of over 1,000 devices.

`verification/fault_campaign.py` passed 1,500 schedules with 57,288 saved versions, and 100 on radio with 4,378. Both ran before two last changes: the write before a
paused cluster's promise, and the pull's larger budget for large models.

## Independent record check

A tester who did not write the change recorded clients' requests while real nodes failed, at e62e2187, on fleets of up to 36 devices.

| Transport | Fault episodes | Requests | Saved versions |
|---|---|---|---|
| stream | 55 | 31,096 | 3,628 |
| dtls | 28 | 26,097 | 1,294 |

No model was lost, no chain forked, and no candidate was listed as saved. Nor did 348 simulated schedules or 6 real fleets whose disks were all replaced show any of these.
**The checker failed on two rules,** which [a later check](promise-check.md#after-recorded-holders-and-replicas) followed up:

- "A ready witness lists its version" fails 9,321 times, each after that node lost its disk. A blank holder that is no replica is not refilled, by design. At every audit, each
  version was on at least 3 nodes. The rule needs a replacement that counts copies.
- "Converges within 60 s" failed in 1 of 33 checks on dtls: a blank replica was unready for 79 s. That fits 1 MB at the pull's rate, but the cause was not isolated.

**One regression from 0.4.0:** a version is listed once one node has its commit. With a write delay of 0.1 s, the other holders had it only as a candidate in 4 of 4 tries. If only such a
disk survives, `export --version` fails and `--candidates` is needed. The removed wave prevented this. In 4 of the 348 schedules, a node also kept candidates that were never decided.

## Tests that were replaced

Paths are below `tests/`. Tests that are not listed kept their scenario and assertions. `list_missing_copies` changed for all of them: it required each
witness's disk to have its version again, and now requires copies with the recorded holders on 3 nodes in 3 failure domains, or as many as the fleet has.

| Promise | Earlier tests | Present tests |
|---|---|---|
| Disks are replaced one at a time | `rounds/test_restoration.py`: `every_witness_holds`, `second_certification` | The same scenarios: `every_version_is_on_three_nodes_again`, `through_a_failover`. Also `archive/test_readiness.py` |
| A pull is paced, and continues after a crash | `keeps_its_budget` | The same |
| Only nodes that lack versions cause transfers | `only_witnesses_ask`, `after_a_blackout_only`, `no_copy_is_sent`, `saturated_filter` | `only_a_blank_replica_pulls_and_each_version_arrives_once`, `a_blackout_after_failovers` |
| Another node supplies what all witnesses lost | `another_node_supplies`, with and without a saturated filter | The same. The replicas are unready instead of the witnesses |
| A holder that missed the outcome lists and supplies its version | `rounds/test_missed_announcements.py`, `witnesses_that_missed_the_announcement` | `rounds/test_skipped_commits.py`, `archive/test_holder_search.py` |
| Revocation of witnesses, staged rollout, old disks | `rounds/test_witness_succession.py` | `rounds/test_replica_replacement.py`, the same file under a new name |
| Revocations during a poll | `rounds/test_frequent_revocations.py`, `a_late_poll` | No poll exists. `each_revocation_restarts_the_wait`, `archive/test_replica_plan.py`, and the tests of revocations in the previous row |
| Some node is unready while the last copies are cut off | `a_blank_device_is_unready`, `a_blank_witness_of_an_ended_cluster`, and two in `rounds/test_head_coverage.py` | The same scenarios. They expect an unready replica instead of an unready blank witness, and cut off or revoke the head's replicas too |
| An ended cluster's last version stays | `a_head_is_certified_before` (2), `an_uncertified_head`, `corrected_identifiers_defer`, `deferral_limit`, `rounds/test_recertification.py` | No head is uncertified, and no ending deferred. `stays_on_three_nodes`, `ready_after_a_merge`, and the `ended` cases of `rounds/test_skipped_commits.py` |
| A lost round blocks no later disk | `a_round_counts_as_lost`, an expected failure | The same, for replicas. Also `a_lost_round_gets_new_copies` |
| The index is built once, and claims no missing version | `host/test_witness_archive.py`, and the unit tests of `rounds/test_restoration.py` and `test_witness_succession.py` | `archive/test_node_archive.py`, `archive/test_search.py` |
| Disks agree on a version's witnesses | Two tests of repeated certifications in `host/test_group_commit.py`; `same_crc32`, `bounded_comparisons` | A version has one recorded list: `through_a_failover` |
| No copy counts before its fsync | The seeded bug `witness_before_fsync` | The same, found by `archive/test_holder_search.py` |
| A new root loses no epoch to a failed search for holders | `mesh/test_failover.py`: `retries_the_certification` | `retries_a_validation_without_enough_holders` |

These tests depended on the timing or the number of waves, and changed with them:

| Test | Change |
|---|---|
| `simulator/test_replacements.py`: `before_or_after_its_naming` | The copy stops after the collect wave, so that its claim is always planned |
| `rounds/test_updates.py`: `substitute_for_a_lost_head` | The archives must lose the head too |
| `simulator/test_cold_start.py`: `without_a_further_wave` | It stops all waves after the first version's commit |

The history checker's rules are unchanged. The simulator's check of the disks now accepts a candidate with the version's cluster, number and model.

## Review of the tests

The change first broke one test and loosened five. A review compared each on the commits before and after it, in simulation.

| Test | Finding | Result |
|---|---|---|
| `retries_of_a_whole_subtree` | An earlier fault. Each level of a subtree sent its own retry, so the share was near its limit of 0.5: 0.45 to 0.47 before, and 0.44 to 0.52 after, on seeds 0 to 3 | The test is unchanged. A joiner now waits for a round trip through its subtree, which gives 0.09 to 0.40 on seeds 1 to 4 |
| `test_unreliable_delivery` | An earlier fault, which the new timing exposed. After one lost `PathReply`, a device deferred every later request, and a fragment never rejoined. That broke P4 on 2 of 174 seeds, and on none of 183 before | The former assertion is back. A repeated `PathRequest` is forwarded again, and none of 255 seeds breaks it |
| `keeps_its_budget` | A regression. The first request was not charged to the first interval | Fixed, and the former assertions are back |
| `under_one_packet_each` | The test was wrong. One device in 5 is sampled, and 5 wakes start a census. Its list had 1 sampled device before and 7 after, by the wave's sequence number | It restarts the expected 4 among 21, under the same limit. Without sampled devices, the root sends 0.4 to 0.8 kB less than before, on 3 seeds |
| `in_the_packet_of_the_commit` | The census now shares the commit's packet | The order is asserted again. Only that census may follow the notice |
| `the_tree_returns_to_its_plan` | A known issue, and not fixed. The freeze after the fifth epoch fails on seeds 2 and 4 of 0 to 4 before, and also on seed 0 after. On seed 2, the proposer changes again instead | **Both freezes are expected failures,** but now only for the tree's shape. Recovery and the single root are asserted in both |

With faults above the link layer, 7 of those 255 seeds still end `stuck`, which that test has always allowed; before the change, 1 of 183 did. Only one was traced: a reordered `HolderRoute` left a stale route,
so no search was complete, and a rollback to an unknown version blocked its cluster for good. The link layer delivers in order, so this is outside the fault model.

Two checks are weaker by design. A blank holder that is no replica gets no versions back, and a holder that missed the commit exports its version only
with `--candidates`, without knowing which candidate was committed.

## At full size

At ac0aca10, `python benchmarks/time_to_model.py --devices 400000 --nodes 32 --sample 400 --seed 233 --rounds 20 --fault kill` saved all 160 versions, and
promises 1 to 4 held. That single run had a model after 13.9 s. Of 2,484 forecast requests, 4 failed; one node was killed during the run.

At 0991778c, the campaign passed 800 further schedules, and 60 on radio. An independent test of the last fixes found no stall, and two open faults:

- Since 25afb562, a repeated path request circulates in a parent cycle until the cycle ends. That happened in 25 of 62 simulated runs with 25% loss and restarts, with at most
  5 forwards per device, and each run recovered. A device now forwards a request at most once per repair time.
- `under_one_packet_each` keeps its bound, but is less strict than at 0472691. Its former restart list now costs 3,281 bytes against the limit of 3,000, and its present list
  restarts no neighbor of the root. It restarts one again. The former list still fails: by chance it holds 10 of the devices that a census samples, so the root starts two censuses.
