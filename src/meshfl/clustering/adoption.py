"""Adds clusters for the groups that other regions have found, and keeps them through surveys.

A survey cannot see 5 devices of one kind among 12,500. Given that kind's centroid, each device can
tell whether it fits. An *adopted* cluster has that centroid as its only landmark. Surveys plan the
other clusters without it, and it ends once a survey finds the same kind itself.
"""

from collections.abc import Collection, Sequence
from functools import lru_cache
from statistics import median

import numpy as np
from msgspec import msgpack, structs
from numpy.typing import NDArray

from meshfl.clustering import parameters
from meshfl.clustering.carry_over import plan_repartition, select_clusters
from meshfl.clustering.centroids import compute_centroids, decode_points, measure_centroid_distances
from meshfl.clustering.coarsening import compute_squared_distances
from meshfl.clustering.encoding import DIMENSION, Floats
from meshfl.clustering.partition import MAX_LANDMARK_COUNT, decode_record

Mask = NDArray[np.bool_]


class AdoptionRule:
    """Tells which of several `centroids` a signature would join, if `partition` adopted them."""

    def __init__(self, partition: bytes, centroids: bytes) -> None:
        own_centroids = b"".join(compute_centroids(partition))
        kept_landmarks = decode_points(decode_record(partition).landmarks)[
            ~_find_displaced_landmarks(partition, centroids)
        ]
        self._points = np.vstack([decode_points(centroids + own_centroids), kept_landmarks])
        self._count = len(centroids) // DIMENSION
        self._factors = np.ones(len(self._points), np.float32)
        self._factors[self._count : self._count + len(own_centroids) // DIMENSION] = (
            1 / parameters.MOVE_RATIO
        )

    def choose_centroid(self, signature: bytes) -> int | None:
        """The centroid must be nearer than each landmark, and far nearer than each cluster's."""
        offsets = self._points - np.frombuffer(signature, np.int8, DIMENSION, 1)
        nearest = int((np.vecdot(offsets, offsets) * self._factors).argmin())
        return nearest if nearest < self._count else None


build_adoption_rule = lru_cache(maxsize=16)(AdoptionRule)


def adopt_cluster(
    partition: bytes,
    centroid: bytes,
    member_count: int,
    number: int | None = None,
    locked: Collection[int] = (),
) -> bytes:
    """Return `partition` with a further cluster, if it has room. `number` defaults to a new one.

    The clusters with the indexes `locked` keep all their landmarks.
    """
    record = decode_record(partition)
    cluster_count = len(record.cluster_numbers)
    if cluster_count >= parameters.MAX_CLUSTER_COUNT or len(record.labels) >= MAX_LANDMARK_COUNT:
        return partition
    number = record.next_number if number is None else number
    is_kept = ~_find_displaced_landmarks(partition, centroid)
    is_kept |= np.isin(np.frombuffer(record.labels, np.uint8), list(locked))

    def select_rows(encoded: bytes) -> bytes:
        return np.frombuffer(encoded, np.uint8).reshape(len(is_kept), -1)[is_kept].tobytes()

    adopted = structs.replace(
        record,
        next_number=max(record.next_number, number + 1),
        cluster_numbers=(*record.cluster_numbers, number),
        member_counts=(*record.member_counts, member_count),
        landmarks=select_rows(record.landmarks) + centroid,
        labels=select_rows(record.labels) + bytes([cluster_count]),
        radii=select_rows(record.radii) + bytes([int(median(record.radii))]),
        shares=select_rows(record.get_shares()) + b"\1",
        carried=(),
        adopted_numbers=(*record.adopted_numbers, number),
    )
    return msgpack.encode(adopted)


def plan_around_adopted(
    summary: bytes,
    previous: bytes,
    silent_counts: Sequence[int],
    locked: Collection[int],
    *,
    is_forced: bool = False,
) -> bytes | None:
    """Return the result of plan_repartition for the other clusters, plus the adopted ones."""
    old = decode_record(previous)
    adopted = [i for i, number in enumerate(old.cluster_numbers) if number in old.adopted_numbers]
    hidden = [index for index in adopted if index not in locked]
    if len(hidden) == len(old.cluster_numbers):
        hidden = []
    others = [index for index in range(len(old.cluster_numbers)) if index not in hidden]
    planned = plan_repartition(
        summary,
        msgpack.encode(select_clusters(old, others)),
        [silent_counts[index] for index in others],
        [others.index(index) for index in locked],
        is_forced=is_forced,
    )
    if planned is None or not adopted:
        return planned
    locked_numbers = tuple(old.cluster_numbers[index] for index in adopted if index in locked)
    planned = msgpack.encode(
        structs.replace(decode_record(planned), adopted_numbers=locked_numbers)
    )
    surveyed = b"".join(compute_centroids(planned))
    for index in hidden:
        centroid = compute_centroids(previous)[index]
        if measure_centroid_distances(centroid, surveyed).min() >= parameters.GROUP_DISTANCE:
            count, number = old.member_counts[index], old.cluster_numbers[index]
            planned = adopt_cluster(planned, centroid, count, number)
    return planned


def _find_displaced_landmarks(partition: bytes, centroids: bytes) -> Mask:
    """Return a mask of the landmarks that lie far nearer to one of `centroids` than to their own.

    It spares the nearest landmark of each cluster.
    """
    record = decode_record(partition)
    landmarks, labels = decode_points(record.landmarks), np.frombuffer(record.labels, np.uint8)
    offsets = landmarks - decode_points(b"".join(compute_centroids(partition)))[labels]
    own: Floats = np.vecdot(offsets, offsets)
    foreign = compute_squared_distances(landmarks, decode_points(centroids)).min(axis=1)
    nearest = np.array([own[labels == label].min() for label in range(labels.max() + 1)])
    is_displaced: Mask = (parameters.MOVE_RATIO * foreign < own) & (own > nearest[labels])
    return is_displaced
