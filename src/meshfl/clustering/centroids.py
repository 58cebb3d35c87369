"""The centroids of a partition's clusters, by which regions compare their clusters."""

from functools import lru_cache

import numpy as np

from meshfl.clustering.coarsening import compute_squared_distances
from meshfl.clustering.encoding import DIMENSION, RESOLUTION, UNCERTAINTY_INDEX, Floats
from meshfl.clustering.partition import decode_record


def decode_points(encoded: bytes) -> Floats:
    """Return one row for each DIMENSION signed bytes. float32 holds their distances exactly."""
    return np.frombuffer(encoded, np.int8).reshape(-1, DIMENSION).astype(np.float32)


@lru_cache(maxsize=16)
def compute_centroids(partition: bytes) -> tuple[bytes, ...]:
    """Return each cluster's mean signature. Landmarks without a share count equally."""
    record = decode_record(partition)
    landmarks, labels = decode_points(record.landmarks), np.frombuffer(record.labels, np.uint8)
    shares = np.frombuffer(record.get_shares(), np.uint8)
    centroids = (
        np.average(landmarks[labels == label], axis=0, weights=shares[labels == label])
        for label in range(len(record.cluster_numbers))
    )
    return tuple(np.rint(centroid).astype(np.int8).tobytes() for centroid in centroids)


def measure_centroid_distances(first: bytes, second: bytes) -> Floats:
    """Return the distances between two series of centroids, in units of RESOLUTION.

    They omit the history block, which describes the length of a history and no behavior.
    """
    points = (decode_points(encoded)[:, :UNCERTAINTY_INDEX] for encoded in (first, second))
    distances: Floats = np.sqrt(compute_squared_distances(*points)) / RESOLUTION
    return distances
