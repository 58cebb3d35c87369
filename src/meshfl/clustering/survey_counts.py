"""Bounds on the surveyed devices that choose each cluster of a new partition.

The partition's own counts give each supernode wholly to the cluster of its centroid. Near a
boundary, its devices choose different clusters, so those counts can be far too low. No moment of
a supernode limits how far one signature lies from the centroid, so the only upper bound counts a
surveyed device in every cluster until its choice is known.
"""

import zlib
from collections import defaultdict
from collections.abc import Mapping

import numpy as np
from pyroaring import AbstractBitMap, BitMap

from meshfl.clustering.coarsening import compute_squared_distances
from meshfl.clustering.encoding import Floats
from meshfl.clustering.partition import decode_partition
from meshfl.clustering.summary import decode_summary
from meshfl.clustering.table_updates import select_labeled
from meshfl.protocol.member_table import UNKNOWN

# The estimate counts a supernode in each cluster within this many of its root-mean-square radii.
# See journal/member-counts.md for the measurements.
REACH_RADIUS_COUNT = 1.0


def compute_checksum(point: Floats) -> int:
    return zlib.crc32(point.astype(np.int8).tobytes())


def identify_members(
    summary: bytes, partition: bytes, checksums: Mapping[int, int]
) -> dict[int, BitMap]:
    """Return, by cluster index, the devices in `checksums` whose signature is in the sample."""
    sample = decode_summary(summary).sample
    labels = decode_partition(partition).group_supernodes(sample).labels.tolist()
    labels_by_checksum = dict(zip(map(compute_checksum, sample.centroids), labels, strict=True))
    members: dict[int, BitMap] = defaultdict(BitMap)
    for index, checksum in checksums.items():
        if checksum in labels_by_checksum:
            members[labels_by_checksum[checksum]].add(index)
    return members


def bound_surveyed_members(table: bytes, cluster_index: int, unsurveyed: AbstractBitMap) -> int:
    """Return the most surveyed devices that can choose a cluster, given its partition's `table`."""
    return sum(len(select_labeled(table, label) - unsurveyed) for label in (cluster_index, UNKNOWN))


def estimate_surveyed_members(summary: bytes, partition: bytes) -> list[tuple[int, int]]:
    """Return, by cluster index, a lower bound and a high estimate of its devices in `summary`."""
    rule, (sample, others) = decode_partition(partition), decode_summary(summary)
    nodes = sample.append_rows(others)
    scores = rule.score_landmarks(nodes.centroids)
    nearest = scores.argmin(axis=1)
    landmarks = rule.weights.T / -2
    separations = np.sqrt(compute_squared_distances(landmarks, landmarks))[nearest]
    reaches = REACH_RADIUS_COUNT * np.sqrt(nodes.spreads.sum(axis=1, keepdims=True))
    # The difference of two scores, over twice the separation, is the distance to the bisector.
    is_reached = scores - scores.min(axis=1, keepdims=True) < 2 * separations * reaches
    bounds = []
    for label in range(len(rule.cluster_ids)):
        is_inside = rule.labels[nearest] == label
        is_possible = is_inside | is_reached[:, rule.labels == label].any(axis=1)
        bounds.append(
            (int(np.sum(is_inside & (nodes.counts == 1))), int(nodes.counts @ is_possible))
        )
    return bounds
