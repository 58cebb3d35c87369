"""Keeps the centroids of a region current, which a partition that still fits would not do.

A kind's centroid moves with the seasons, and while a new sensor's history fills its first week.
Two regions would otherwise compare centroids of different times, and keep two groups for one kind.
"""

from collections.abc import Collection, Sequence

from meshfl.clustering import parameters
from meshfl.clustering.adoption import plan_around_adopted
from meshfl.clustering.centroids import compute_centroids, measure_centroid_distances
from meshfl.clustering.partition import decode_partition


def plan_renewal(
    summary: bytes, previous: bytes, silent_counts: Sequence[int], locked: Collection[int]
) -> bytes | None:
    """Return new landmarks for `previous` if a centroid has moved by half of GROUP_DISTANCE.

    A continuum keeps its landmarks, since new ones would move a tenth of its devices.
    """
    old = decode_partition(previous)
    if old.is_continuum:
        return None
    planned = plan_around_adopted(summary, previous, silent_counts, locked, is_forced=True)
    if planned is None or set(decode_partition(planned).cluster_ids) != set(old.cluster_ids):
        return None
    centroids = (b"".join(compute_centroids(partition)) for partition in (previous, planned))
    shift = measure_centroid_distances(*centroids).min(axis=1).max()
    return planned if shift > parameters.GROUP_DISTANCE / 2 else None
