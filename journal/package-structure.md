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
