"""The stopping rule: whether two sets of supernodes are distinct groups or one continuum."""

from dataclasses import dataclass

import numpy as np

from meshfl.clustering.coarsening import Supernodes, compute_squared_distances
from meshfl.clustering.encoding import BLOCK_MEMBERSHIP, RESOLUTION, Floats, Indexes

MIN_GAP_RATIO = 2.4
SMALL_SAMPLE = 2.0
BLOCK_RANK = 2.0
SHRINK = 3.0
FLOOR = 0.08
PRIOR = 0.1
MIN_DISTANCE = 1.0
NN = 6.0

_BLOCK_SIZES = BLOCK_MEMBERSHIP.sum(axis=0)


@dataclass(frozen=True, slots=True, eq=False)
class Part:
    """A set of supernodes with its moments."""

    rows: Indexes
    count: float
    mean: Floats
    covariance: Floats
    spreads: Floats


class SeparationTest:
    def __init__(self, nodes: Supernodes) -> None:
        self._nodes = nodes
        distances = compute_squared_distances(nodes.centroids, nodes.centroids)
        nearest = np.sort(distances, axis=1)[:, min(1, len(nodes) - 1), None]
        self._variances = np.clip(
            nearest / NN, nodes.spreads / _BLOCK_SIZES, nodes.spreads / BLOCK_RANK
        )

    def build_part(self, rows: Indexes) -> Part:
        nodes = self._nodes.select_rows(rows)
        count = float(nodes.counts.sum())
        shares = nodes.counts / count
        mean = shares @ nodes.centroids
        offsets = nodes.centroids - mean
        covariance = (offsets.T * shares) @ offsets
        between = covariance.diagonal() @ BLOCK_MEMBERSHIP
        variances = shares @ self._variances[rows] + between / _BLOCK_SIZES * SHRINK / len(rows)
        covariance += np.diag(BLOCK_MEMBERSHIP @ variances + (FLOOR * RESOLUTION) ** 2)
        return Part(rows, count, mean, covariance, between + shares @ nodes.spreads)

    def measure_separation(self, first: Part, second: Part) -> float:
        """Return a score that exceeds 1 if the parts are distinct groups."""
        offset = first.mean - second.mean
        distance = float(np.sqrt(offset @ offset))
        if distance < 1:
            return 0.0
        direction = np.linalg.solve(first.covariance + second.covariance, offset)
        deviations = [np.sqrt(direction @ part.covariance @ direction) for part in (first, second)]
        ratio = float(direction @ offset / sum(deviations))
        required = MIN_GAP_RATIO * (1 + SMALL_SAMPLE / first.count + SMALL_SAMPLE / second.count)
        return min(ratio / required, distance / RESOLUTION / MIN_DISTANCE)
