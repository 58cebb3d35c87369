"""Parts of the coarse graph, each with a Gaussian model of its members' signatures.

The graph's vertices are contracted from a summary's records, but a part's covariance is computed
from the records themselves. It therefore has the directions in which the part really varies.
"""

from dataclasses import dataclass

import numpy as np

from meshfl.clustering import parameters
from meshfl.clustering.coarsening import Supernodes, compute_squared_distances
from meshfl.clustering.encoding import (
    BLOCK_MEMBERSHIP,
    BLOCK_SIZES,
    RESOLUTION,
    UNCERTAINTY_INDEX,
    Floats,
    Indexes,
)

# The history coordinates describe the readings' extent, not the load.
BEHAVIOR = slice(UNCERTAINTY_INDEX)
BEHAVIOR_MEMBERSHIP = BLOCK_MEMBERSHIP[BEHAVIOR, :-1]
IS_WEEKLY_BLOCK = np.isin([*BLOCK_SIZES], ["weekend", "weekday"])
# [coordinate, block]: distributes a block's variance evenly over its coordinates.
_BLOCK_SHARES = BEHAVIOR_MEMBERSHIP / BEHAVIOR_MEMBERSHIP.sum(axis=0)
# The variance of rounding to whole quantization steps.
_ROUNDING_VARIANCE = 1 / 12


def _build_time_derivative() -> Floats:
    """Return the matrix that maps a signature to its change when the load runs one hour later."""
    derivative, start = np.zeros((UNCERTAINTY_INDEX, UNCERTAINTY_INDEX)), 0
    for size in BLOCK_SIZES["daily"], BLOCK_SIZES["weekend"]:
        shift, block = np.roll(np.eye(size), 1, axis=0), slice(start, start + size)
        derivative[block, block] = (shift - shift.T) / (2 * 24 / size)
        start += size
    return derivative


_TIME_DERIVATIVE = _build_time_derivative()


@dataclass(frozen=True, slots=True, eq=False)
class Part:
    # The part's vertices.
    rows: Indexes
    count: float
    mean: Floats
    # Regularized, and without the history coordinates.
    covariance: Floats
    # By block, without the history block: mean squared distance of the members from `mean`.
    spreads: Floats
    sketch: Floats


def weight_weekly_blocks(centroids: Floats) -> Floats:
    """Return `centroids` in the metric in which neighbors are chosen."""
    weights = BLOCK_MEMBERSHIP @ np.where(IS_WEEKLY_BLOCK, parameters.WEEKLY_WEIGHT, 1)
    weighted: Floats = centroids * weights
    return weighted


class PartBuilder:
    def __init__(self, records: Supernodes, vertex_rows: Indexes) -> None:
        """`vertex_rows` holds the vertex into which each of `records` is contracted."""
        self._records = records
        self._is_member = vertex_rows == np.arange(vertex_rows.max() + 1)[:, None]
        points = records.centroids[:, BEHAVIOR]
        distances = compute_squared_distances(points, points)
        np.fill_diagonal(distances, np.inf)
        offsets = points - points[distances.argmin(axis=1)]
        self._neighbor_spreads = offsets**2 @ BEHAVIOR_MEMBERSHIP

    def build_part(self, rows: Indexes) -> Part:
        members = np.flatnonzero(self._is_member[rows].any(axis=0))
        records = self._records.select_rows(members)
        count = float(records.counts.sum())
        # A supernode has lost the directions of its spread, so it must not outweigh the sample.
        shares = np.sqrt(np.minimum(records.counts, parameters.MIN_SIDE_COUNT))
        shares /= shares.sum()
        mean = shares @ records.centroids
        offsets = (records.centroids - mean)[:, BEHAVIOR]
        covariance = (offsets.T * shares) @ offsets
        within = shares @ records.spreads[:, :-1]
        between = covariance.diagonal() @ BEHAVIOR_MEMBERSHIP
        # A few members leave most directions empty, and would show a valley in any of them.
        prior = parameters.PRIOR_MEMBERS * (between + shares @ self._neighbor_spreads[members])
        prior += (parameters.TOLERANCE * RESOLUTION) ** 2
        covariance.flat[:: len(covariance) + 1] += (
            _BLOCK_SHARES @ (within + prior / count) + _ROUNDING_VARIANCE
        )
        shift = parameters.PRIOR_SHIFT_HOURS * (_TIME_DERIVATIVE @ mean[BEHAVIOR])
        covariance += np.outer(shift, shift / count)
        return Part(rows, count, mean, covariance, between + within, shares @ records.sketches)
