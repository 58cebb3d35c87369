"""Repartitions without losing the clusters and members that the survey did not hear.

An absent cluster keeps its identifier, landmarks and member count, and the others are partitioned
without it. The silent members of any other cluster are counted under its identifier, which they
hold until they return, or if that ends, in the cluster that succeeds it.
"""

from collections.abc import Collection, Mapping, Sequence

import numpy as np
from msgspec import msgpack, structs
from numpy.typing import NDArray

from meshfl.clustering.encoding import DIMENSION, Floats, Indexes
from meshfl.clustering.partition import (
    MAX_LANDMARK_COUNT,
    PartitionRecord,
    decode_partition,
    decode_record,
    plan_partition,
)
from meshfl.clustering.summary import decode_summary, filter_summary
from meshfl.protocol.wire import MAX_CLUSTER_COUNT


def plan_repartition(
    summary: bytes,
    previous: bytes,
    silent_counts: Sequence[int],
    absent: Collection[int],
    surveyed_counts: Mapping[int, int] | None = None,
) -> bytes | None:
    """Return the partition that replaces `previous`, or None if that stays.

    `silent_counts` holds, by cluster index, the members to carry over: all members of the `absent`
    clusters, and of the others those that are not in `summary`. `surveyed_counts` has those in it.
    """
    old = decode_record(previous)
    present = [index for index in range(len(old.cluster_numbers)) if index not in absent]
    if not present:
        return None
    heard_counts = {index: (surveyed_counts or {}).get(index, 0) for index in absent}
    summary = _remove_members(summary, previous, heard_counts)
    planned = plan_partition(summary, msgpack.encode(_select_clusters(old, present)))
    if planned is None:
        return None
    new = decode_record(planned)
    member_counts = list(new.member_counts)
    successors = list_successors(previous, planned)
    for index in present:
        member_counts[successors[index]] += silent_counts[index]
    kept = _select_clusters(old, sorted(absent))
    combined = structs.replace(
        new,
        cluster_numbers=new.cluster_numbers + kept.cluster_numbers,
        member_counts=(*member_counts, *(silent_counts[index] for index in sorted(absent))),
        landmarks=new.landmarks + kept.landmarks,
        labels=new.labels + bytes(label + len(member_counts) for label in kept.labels),
        radii=new.radii + kept.radii,
    )
    is_too_large = (
        len(combined.cluster_numbers) > MAX_CLUSTER_COUNT
        or len(combined.labels) > MAX_LANDMARK_COUNT
    )
    return None if is_too_large else msgpack.encode(combined)


def list_successors(previous: bytes, partition: bytes) -> list[int]:
    """Return, for each cluster of `previous`, the index of the one that gets its silent members."""
    if not previous:
        return []
    old, numbers = decode_record(previous), decode_record(partition).cluster_numbers
    return [
        numbers.index(number) if number in numbers else _find_successor(old, index, partition)
        for index, number in enumerate(old.cluster_numbers)
    ]


def keep_clusters(partition: bytes, indexes: list[int]) -> bytes:
    """Return `partition` with only the clusters `indexes`."""
    return msgpack.encode(
        structs.replace(_select_clusters(decode_record(partition), indexes), carried=())
    )


def _select_clusters(record: PartitionRecord, indexes: list[int]) -> PartitionRecord:
    rows = [row for row, label in enumerate(record.labels) if label in indexes]
    return structs.replace(
        record,
        cluster_numbers=tuple(record.cluster_numbers[index] for index in indexes),
        member_counts=tuple(record.member_counts[index] for index in indexes),
        landmarks=np.frombuffer(record.landmarks, np.int8).reshape(-1, DIMENSION)[rows].tobytes(),
        labels=bytes(indexes.index(record.labels[row]) for row in rows),
        radii=bytes(record.radii[row] for row in rows),
    )


def _remove_members(summary: bytes, partition: bytes, member_counts: Mapping[int, int]) -> bytes:
    """Drop the supernodes that the rule assigns to the cluster indexes in `member_counts`.

    A cluster's outliers stay only if most of them cannot be among that many surveyed members.
    """
    rule, survey = decode_partition(partition), decode_summary(summary)

    def assign_centroids(centroids: Floats) -> tuple[Indexes, NDArray[np.bool_]]:
        scores = rule.score_landmarks(centroids)
        nearest = scores.argmin(axis=1)
        distances = scores.min(axis=1) + np.vecdot(centroids, centroids)
        return rule.labels[nearest], distances > rule.squared_radii[nearest]

    nodes = survey.sample.append_rows(survey.others)
    labels, is_outlier = assign_centroids(nodes.centroids)
    outlier_counts = np.bincount(labels, nodes.counts * is_outlier, len(rule.cluster_ids))
    outnumbered = [i for i, count in member_counts.items() if outlier_counts[i] > 2 * count]

    def select_others(centroids: Floats) -> NDArray[np.bool_]:
        labels, is_outlier = assign_centroids(centroids)
        return ~np.isin(labels, list(member_counts)) | (is_outlier & np.isin(labels, outnumbered))

    return filter_summary(summary, select_others)


def _find_successor(old: PartitionRecord, index: int, partition: bytes) -> int:
    """Return the cluster of `partition` that most landmarks of cluster `index` would join."""
    rule = decode_partition(partition)
    landmarks = np.frombuffer(_select_clusters(old, [index]).landmarks, np.int8)
    scores = rule.score_landmarks(landmarks.reshape(-1, DIMENSION).astype(np.float32))
    return int(np.bincount(rule.labels[scores.argmin(axis=1)]).argmax())
