"""The assignment rule: a device joins the cluster of the landmark nearest to its signature."""

from collections.abc import Sequence

import numpy as np

from meshfl.clustering.coarsening import compute_squared_distances
from meshfl.clustering.encoding import DIMENSION, RESOLUTION, decode_signatures
from meshfl.clustering.partition import decode_partition


def assign_cluster(partition: bytes, signature: bytes, current: str | None) -> tuple[str, bool]:
    rule = decode_partition(partition)
    landmarks = np.frombuffer(rule.landmarks, np.int8).reshape(-1, DIMENSION).astype(np.float32)
    distances = compute_squared_distances(decode_signatures([signature]), landmarks)[0]
    row = int(distances.argmin())
    return rule.cluster_ids[rule.labels[row]], bool(distances[row] > rule.radii[row] ** 2)


def measure_edges(
    partition: bytes, signature: bytes, cluster_id: str, neighbor_signatures: Sequence[bytes]
) -> tuple[float, float, list[int]]:
    points = decode_signatures([signature, *neighbor_signatures])
    weights = np.exp(-compute_squared_distances(points[:1], points[1:])[0] / (2 * RESOLUTION**2))
    same = np.array(
        [assign_cluster(partition, other, None)[0] == cluster_id for other in neighbor_signatures],
        bool,
    )
    return float(weights[~same].sum()), float(weights.sum()), np.flatnonzero(same).tolist()
