"""Repartitions without losing the clusters and members that the survey did not hear.

A locked cluster keeps its identifier, landmarks and member count, and the others are partitioned
without it. It is marked as stale until a survey includes it. The silent members of any other
cluster are counted under its identifier, which they hold until they return, or if that ends, in the
cluster that succeeds it.
"""

from collections.abc import Collection, Sequence

import numpy as np
from msgspec import msgpack, structs

from meshfl.clustering.assignment import exclude_clusters
from meshfl.clustering.encoding import DIMENSION
from meshfl.clustering.partition import (
    MAX_LANDMARK_COUNT,
    PartitionRecord,
    decode_partition,
    decode_record,
    plan_partition,
)
from meshfl.protocol.wire import MAX_CLUSTER_COUNT


def plan_repartition(
    summary: bytes,
    previous: bytes,
    silent_counts: Sequence[int],
    locked: Collection[int],
    *,
    is_forced: bool = False,
) -> bytes | None:
    """Return the partition that replaces `previous`, or None if that stays.

    `silent_counts` holds, by cluster index, the members to carry over: all members of the `locked`
    clusters, and of the others those that are not in `summary`. It has no member of the former.
    """
    old = decode_record(previous)
    present = [index for index in range(len(old.cluster_numbers)) if index not in locked]
    if not present:
        return None
    planned = plan_partition(
        summary, msgpack.encode(select_clusters(old, present)), is_forced=is_forced
    )
    if planned is None:
        return _confirm_landmarks(old, locked)
    new = decode_record(planned)
    member_counts = list(new.member_counts)
    successors = list_successors(previous, planned)
    for index in present:
        member_counts[successors[index]] += silent_counts[index]
    kept = select_clusters(old, sorted(locked))
    combined = structs.replace(
        new,
        cluster_numbers=new.cluster_numbers + kept.cluster_numbers,
        member_counts=(*member_counts, *(silent_counts[index] for index in sorted(locked))),
        landmarks=new.landmarks + kept.landmarks,
        labels=new.labels + bytes(label + len(member_counts) for label in kept.labels),
        radii=new.radii + kept.radii,
        shares=new.shares + kept.shares,
        stale_numbers=kept.cluster_numbers,
    )
    is_too_large = (
        len(combined.cluster_numbers) > MAX_CLUSTER_COUNT
        or len(combined.labels) > MAX_LANDMARK_COUNT
    )
    return _confirm_landmarks(old, locked) if is_too_large else msgpack.encode(combined)


def _confirm_landmarks(old: PartitionRecord, locked: Collection[int]) -> bytes | None:
    """Return `old` with no stale cluster outside `locked`, or None if it has none there."""
    stale_numbers = select_clusters(old, sorted(locked)).stale_numbers
    if stale_numbers == old.stale_numbers:
        return None
    return msgpack.encode(structs.replace(old, carried=(), stale_numbers=stale_numbers))


def list_successors(
    previous: bytes, partition: bytes, locked_ids: Collection[str] = ()
) -> list[int]:
    """Return, for each cluster of `previous`, the index of the one that gets its silent members."""
    if not previous:
        return []
    old, numbers = decode_record(previous), decode_record(partition).cluster_numbers
    return [
        numbers.index(number)
        if number in numbers
        else _find_successor(old, index, partition, locked_ids)
        for index, number in enumerate(old.cluster_numbers)
    ]


def keep_clusters(partition: bytes, indexes: list[int]) -> bytes:
    """Return `partition` with only the clusters `indexes`."""
    return msgpack.encode(
        structs.replace(select_clusters(decode_record(partition), indexes), carried=())
    )


def select_clusters(record: PartitionRecord, indexes: list[int]) -> PartitionRecord:
    rows = [row for row, label in enumerate(record.labels) if label in indexes]
    numbers = tuple(record.cluster_numbers[index] for index in indexes)
    return structs.replace(
        record,
        cluster_numbers=numbers,
        stale_numbers=tuple(number for number in record.stale_numbers if number in numbers),
        member_counts=tuple(record.member_counts[index] for index in indexes),
        landmarks=np.frombuffer(record.landmarks, np.int8).reshape(-1, DIMENSION)[rows].tobytes(),
        labels=bytes(indexes.index(record.labels[row]) for row in rows),
        radii=bytes(record.radii[row] for row in rows),
        shares=bytes(record.get_shares()[row] for row in rows),
    )


def _find_successor(
    old: PartitionRecord, index: int, partition: bytes, excluded_ids: Collection[str]
) -> int:
    """Return the cluster of `partition` that most landmarks of cluster `index` would join."""
    rule = decode_partition(partition)
    landmarks = np.frombuffer(select_clusters(old, [index]).landmarks, np.int8)
    scores = rule.score_landmarks(landmarks.reshape(-1, DIMENSION).astype(np.float32))
    exclude_clusters(rule, scores, excluded_ids)
    return int(np.bincount(rule.labels[scores.argmin(axis=1)]).argmax())
