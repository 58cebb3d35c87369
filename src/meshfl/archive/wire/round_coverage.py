"""Sets of rounds of each cluster's chain.

A chain's rounds are consecutive, so an epoch's heads and final rounds tell which must exist.
"""

from collections.abc import Iterable, Mapping
from functools import lru_cache

from pyroaring import BitMap, FrozenBitMap

from meshfl.protocol.index_runs import decode_runs, encode_runs
from meshfl.protocol.records import ClusterEntry, Epoch, FinalRounds

_ROUND_LIMIT = (1 << 32) - 1
# This prefix and an ended cluster's identifier list its last round, which no node need hold.
FINAL_PREFIX = "/"

# By cluster identifier, a non-empty set of rounds; see protocol.index_runs.
RoundCoverage = dict[str, bytes]


@lru_cache(maxsize=256)
def decode_rounds(encoded: bytes) -> FrozenBitMap:
    return FrozenBitMap(decode_runs(encoded, _ROUND_LIMIT) if encoded else ())


def encode_rounds(rounds: BitMap) -> bytes:
    return encode_runs(rounds) if rounds else b""


def encode_coverage(rounds: Mapping[str, BitMap]) -> RoundCoverage | None:
    return {cluster_id: encode_runs(held) for cluster_id, held in rounds.items() if held} or None


def merge_coverage(
    first: RoundCoverage | None, second: RoundCoverage | None
) -> RoundCoverage | None:
    if not (first and second):
        return first or second
    merged = first | second
    for cluster_id, encoded in first.items():
        if encoded != merged[cluster_id]:
            union = decode_rounds(encoded) | decode_rounds(merged[cluster_id])
            merged[cluster_id] = encode_runs(BitMap(union))
    return merged


def list_final_rounds(
    coverage: RoundCoverage | None, epoch: Epoch, next_clusters: Iterable[ClusterEntry]
) -> FinalRounds:
    """Return the final rounds of the record after `epoch`, whose collect wave had `coverage`."""
    last_rounds = dict(epoch.last_rounds)
    for key, encoded in (coverage or {}).items():
        cluster_id = key.removeprefix(FINAL_PREFIX)
        if cluster_id not in epoch.cluster_indexes and (rounds := decode_rounds(encoded)):
            last_rounds[cluster_id] = max(rounds.max(), last_rounds.get(cluster_id, 0))
    for entry in next_clusters:
        last_rounds.pop(entry.head.cluster_id, None)
    return tuple(sorted(last_rounds.items()))


@lru_cache(maxsize=16)
def list_due_rounds(epoch: Epoch) -> Mapping[str, int]:
    """Return, by cluster, the last round that was committed before `epoch`."""
    heads = (entry.head for entry in epoch.record.clusters)
    new_heads = (head for head in heads if head.round and head.version == epoch.number)
    return {**epoch.last_rounds, **{head.cluster_id: head.round - 1 for head in new_heads}}
