# Packages by subject, and a proposer of planners

## Problem

Between 0.3.0 and 0.4.0, `device/proposer.py` changed in 24 of 237 source commits, `host/host.py` in 17 and `protocol/answers.py` in 12. The
archive, the membership and the cluster trees were each spread over four packages, so any two changes met in the same files.

## Decision

| Move | Result |
|---|---|
| Packages | `archive`, `membership`, `storage` and `cluster_trees`. Each has its messages in a subpackage `wire`, and a layer in the import contracts |
| Collect answer | Five parts instead of 13 fields: training, votes, membership, archive and health. Each has its own merge function |
| Proposer | `plan_roster`, `plan_membership` and `plan_versions` fill the record. None has effects or reads a clock. The second remembers drift and roll calls between epochs |
| Device | It holds a `WaveParticipant` and a `ChainPeer`, instead of inheriting from them |
| Aggregation modes | One interface, `AggregationPaths`. Only the host names the implementation |

## Options

- **Keep all messages in `protocol`.** The import layers stay simple, but each feature still edits that package. With `wire` subpackages, one
  exception in the contracts is needed, and a second contract keeps logic out of them.
- **Keep the collect answer flat on the wire.** It would need a second schema and a conversion at each hop. The wire format changes in this release anyway.
- **Move all of `node/storage`.** The stores of changes and readings import the node's configuration and the readings, so only the engine moved.

## Check

`python verification/history_digests.py` hashes the histories of 142 campaign cases: all three aggregation modes, on stream links and on radio.
Two runs of 0472691 gave equal digests. All 142 were identical after the moves, with collect answers encoded in the former flat layout for the
comparison. The nested layout changes a reply by a few bytes, which shifts the timing on radio.

That shift failed one seeded test of the search for absent devices. Its bound also failed at 0472691, on 5 of 8 other seeds.

## Size: the target of 21,000 lines is missed

Physical lines of Python, measured with `wc -l`. At 0472691, the last three packages were parts of the others.

| Package | 0472691 | 22ad8368 | Before the cleanup (bebb5d1a) | After it (b5bb7c69) |
|---|---|---|---|---|
| `protocol` | 3,290 | 3,255 | 3,355 | 3,397 |
| `consensus` | 1,512 | 1,621 | 1,758 | 1,786 |
| `mesh` | 4,109 | 4,372 | 4,480 | 4,602 |
| `rounds` | 3,386 | 1,619 | 1,749 | 1,758 |
| `device` | 4,711 | 4,016 | 4,090 | 4,107 |
| `clustering` | 2,836 | 2,102 | 2,135 | 2,141 |
| `host` | 3,785 | 3,174 | 3,248 | 3,363 |
| `archive` | | 1,874 | 1,883 | 1,891 |
| `membership` | | 1,594 | 1,771 | 1,782 |
| `cluster_trees` | | 1,183 | 1,187 | 1,192 |
| **Total** | **23,629** | **24,810** | **25,656** | **26,019** |
| New features: `inspection` | | 652 | 684 | 684 |
| `groups` | | 623 | 627 | 627 |
| `weather` | | 794 | 804 | 804 |

The estimate counted the mechanisms that would go, and none of those that the same release would add.

- Regions, protocol levels, generations, live accuracy, measured links and the training sample live partly in these packages.
  Their 15 dedicated modules alone have 989 lines. That omits their branches in shared modules, which were not counted.
- The design review expected 1,224 lines from deleting the optional aggregation modes, and about 500 from withdrawing
  the guarantees for cloned nodes. Both remain.
- The recorded holders were expected to leave an archive of 1,000 lines. The package has 1,891, including the stores' layout and the search.
- The cleanup itself added 335 lines: about 275 for imports, constructors and signatures, and 60 for the packages' docstrings.

A cleanup with equal histories found nothing to delete, so a further cut must remove behavior:

| Search | Result |
|---|---|
| vulture, and a scan for unread attributes and for defaults that no caller overrides | Only fields of stored formats, and fields that are read indirectly |
| Repeated runs of 4 or more lines | The 40 largest are schemas, enums, constructors' parameters, and fragments of under 8 lines |
| Coverage of 22 campaign cases, outside `membership` and `clustering` | 1,014 of 12,815 statements did not run. The functions that never ran all have a caller. Most serve forks, regions, operators or errors |
| Comments that cite a release | They describe stored data or histories, which must still open |

## The largest files

| File | Before | After | Moved out |
|---|---|---|---|
| `mesh/tree.py` | 624 | 513 | `field_tree`: monitoring, contacts and the choice of a parent on field links |
| `host/host.py` | 594 | 427 | `supervisor`: starts and stops. `signed_changes`: the operator's changes |
| `protocol/records.py` | 556 | 428 | `bundles`: an epoch on the wire. `index_sets`: the codecs of sets and rosters |
| `mesh/waves.py` | 490 | 480 | `late_subtrees`: when a relay reopens its wave |

`FieldTree` is a subclass, like `FieldNeighbors` and `FieldJoining`. A component would need most of the tree's private state.
The first version had two more helper methods, which churn calls: 178.0 instead of 177.5 calls per device and epoch
(simulated, `benchmarks/runtime/protocol_calls.py --devices 4000`). Without them it is 177.5 again, and 474.6 instead of 476.2 up to round 1.

`Waves.handle_reply` and `CollectTask._add_own_answer` keep a cyclomatic complexity of 14. They run for every device in every
epoch, so each extracted method would add at least 0.6% to those calls (computed).

The digests of `verification/history_digests.py --count 12` (22 cases) were equal before and after each group of changes.
