"""The assignment rule: a device joins the cluster of the landmark nearest to its signature.

All distances are sums of products of small integers, which float32 holds exactly. Every device
therefore computes the same cluster for a signature, whatever its processor or BLAS.
"""

from collections.abc import Collection, Sequence

import numpy as np

from meshfl.clustering import parameters
from meshfl.clustering.encoding import (
    DIMENSION,
    IMBALANCE_INDEX,
    RESOLUTION,
    Floats,
    check_signature,
    decode_signatures,
)
from meshfl.clustering.partition import Partition, decode_partition


def assign_cluster(
    partition: bytes, signature: bytes, current: str | None, excluded_ids: Collection[str] = ()
) -> tuple[str, bool]:
    """Return the cluster for `signature`, and whether it is far from its nearest landmark.

    `current` is the device's cluster under this same partition, which it keeps in a near tie.
    Pass None under a new partition, whose member counts assume the nearest landmark.
    The landmarks of `excluded_ids` are ignored, unless no others remain.
    """
    rule = decode_partition(partition)
    check_signature(signature)
    point = np.frombuffer(signature, np.int8, DIMENSION, 1).astype(np.float32)
    scores, squared_norm = rule.score_landmarks(point), float(point.dot(point))
    exclude_clusters(rule, scores, excluded_ids)
    nearest = int(scores.argmin())
    distance = scores.item(nearest) + squared_norm
    cluster_id = rule.cluster_ids[rule.labels.item(nearest)]
    if current != cluster_id and current in rule.cluster_ids:
        current_distance = (
            scores[rule.labels == rule.cluster_ids.index(current)].min() + squared_norm
        )
        ratio = parameters.CONTINUUM_MOVE_RATIO if rule.is_continuum else parameters.MOVE_RATIO
        if current_distance <= ratio * distance + parameters.MOVE_MARGIN * RESOLUTION**2:
            cluster_id = current
    return cluster_id, distance > rule.squared_radii.item(nearest)


def fits_nearest_landmark(partition: bytes, signature: bytes) -> bool:
    """Return whether `signature` is no outlier, or lacks too many days of the week to tell.

    With two days of readings, a third of a cluster's own kind are outliers; with seven, none.
    """
    rule, [point] = decode_partition(partition), decode_signatures([signature])
    landmark_imbalance = rule.weights[IMBALANCE_INDEX, rule.score_landmarks(point).argmin()] / -2
    excess_imbalance = (point[IMBALANCE_INDEX] - landmark_imbalance) / RESOLUTION
    is_incomplete = bool(excess_imbalance > parameters.MAX_EXCESS_IMBALANCE)
    return is_incomplete or not assign_cluster(partition, signature, None)[1]


def exclude_clusters(rule: Partition, scores: Floats, excluded_ids: Collection[str]) -> None:
    """Set the landmark `scores` of `excluded_ids` to infinity, unless those are all clusters."""
    if excluded_ids and not (is_excluded := np.isin(rule.cluster_ids, list(excluded_ids))).all():
        scores[..., is_excluded[rule.labels]] = np.inf


def measure_edges(
    partition: bytes, signature: bytes, cluster_id: str, neighbor_signatures: Sequence[bytes]
) -> tuple[float, float, dict[int, float]]:
    """Weight a device's mesh links by similarity.

    Return the weight of the links that leave `cluster_id`, the weight of all links, and the
    weight of each link within `cluster_id`, by its index in `neighbor_signatures`.
    """
    rule = decode_partition(partition)
    points = decode_signatures([signature, *neighbor_signatures])
    offsets = points[1:] - points[0]
    weights = np.exp(np.vecdot(offsets, offsets) * (-0.5 / RESOLUTION**2)).tolist()
    labels = rule.labels[rule.score_landmarks(points[1:]).argmin(axis=1)].tolist()
    own_label = rule.cluster_ids.index(cluster_id)
    peers = {index: weights[index] for index, label in enumerate(labels) if label == own_label}
    volume = sum(weights, 0.0)
    return volume - sum(peers.values()), volume, peers
