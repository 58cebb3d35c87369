"""The rounds of each cluster's chain that a set of nodes accounts for.

A chain's rounds are consecutive, so an epoch's heads and final rounds tell which must exist. That
lets a blank device find out that it has not heard from every holder, although it cannot know who
they are.
"""

from collections.abc import Iterable, Mapping
from functools import lru_cache

from pyroaring import BitMap, FrozenBitMap

from meshfl.protocol.index_runs import decode_runs, encode_runs
from meshfl.protocol.records import ClusterEntry, Epoch, FinalRounds, Version

_ROUND_LIMIT = (1 << 32) - 1
# This prefix and an ended cluster's identifier list its last round, which no node need hold.
FINAL_PREFIX = "/"

# By cluster identifier, a non-empty set of rounds; see protocol.index_runs.
RoundCoverage = dict[str, bytes]


@lru_cache(maxsize=256)
def decode_rounds(encoded: bytes) -> FrozenBitMap:
    return FrozenBitMap(decode_runs(encoded, _ROUND_LIMIT) if encoded else ())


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


def select_reported_rounds(
    coverage: RoundCoverage | None, epoch: Epoch, *, includes_held: bool
) -> RoundCoverage | None:
    """Return the last rounds that `epoch` lacks, and with `includes_held` the held rounds."""
    if not coverage:
        return None
    listed = dict(epoch.record.final_rounds)

    def is_reported(key: str) -> bool:
        if not key.startswith(FINAL_PREFIX):
            return includes_held
        return decode_rounds(coverage[key]).max() > listed.get(key.removeprefix(FINAL_PREFIX), 0)

    return {key: coverage[key] for key in filter(is_reported, coverage)} or None


def _find_last_rounds(coverage: RoundCoverage | None, epoch: Epoch) -> dict[str, int]:
    """Return, by cluster, the highest round in `coverage` or in the final rounds of `epoch`."""
    last_rounds = dict(epoch.record.final_rounds)
    for key, encoded in (coverage or {}).items():
        if rounds := decode_rounds(encoded):
            cluster_id = key.removeprefix(FINAL_PREFIX)
            last_rounds[cluster_id] = max(rounds.max(), last_rounds.get(cluster_id, 0))
    return last_rounds


def list_final_rounds(
    coverage: RoundCoverage | None, epoch: Epoch, next_clusters: Iterable[ClusterEntry]
) -> FinalRounds:
    """Return the final rounds of the record after `epoch`, whose collect wave had `coverage`."""
    last_rounds = _find_last_rounds(coverage, epoch)
    for head in (entry.head for entry in epoch.record.clusters):
        # A head that no connected node reports may be saved on absent witnesses.
        last_rounds[head.cluster_id] = head.round
    for entry in next_clusters:
        last_rounds.pop(entry.head.cluster_id, None)
    return tuple(sorted(item for item in last_rounds.items() if item[1]))


def has_round(coverage: RoundCoverage | None, head: Version) -> bool:
    """Round 0 has no version, and so needs no holder."""
    return not head.round or head.round in decode_rounds((coverage or {}).get(head.cluster_id, b""))


def has_all_heads(coverage: RoundCoverage | None, epoch: Epoch) -> bool:
    """Return whether `coverage` has the rounds that `epoch` itself added."""
    heads = (entry.head for entry in epoch.record.clusters)
    return all(has_round(coverage, head) for head in heads if head.version == epoch.number)


def find_missing_rounds(coverage: RoundCoverage | None, epoch: Epoch) -> RoundCoverage | None:
    """Return the rounds before `epoch` that `coverage` lacks. Its own may not be saved yet."""
    last_rounds, held = _find_last_rounds(coverage, epoch), coverage or {}
    for head in (entry.head for entry in epoch.record.clusters):
        last_rounds[head.cluster_id] = head.round - (head.version == epoch.number)
    return encode_coverage(
        {
            cluster_id: BitMap(range(1, last_round + 1)) - decode_rounds(held.get(cluster_id, b""))
            for cluster_id, last_round in last_rounds.items()
        }
    )
