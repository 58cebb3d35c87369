"""The stopping rule: whether two sets of supernodes are distinct groups or one continuum.

Two conditions make groups distinct. The gap ratio, which is free of scale, requires a density
valley between them. The distance, in units of RESOLUTION, requires a difference that matters to
a model and exceeds what local weather explains. journal/stopping-rule.md has the measurements.
"""

from dataclasses import dataclass

import numpy as np

from meshfl.clustering.coarsening import Supernodes, compute_squared_distances
from meshfl.clustering.encoding import (
    BLOCK_MEMBERSHIP,
    BLOCK_SIZES,
    IMBALANCE_INDEX,
    RESOLUTION,
    UNCERTAINTY_INDEX,
    Floats,
    Indexes,
)

# Distance between the means over the sum of the standard deviations, along Fisher's discriminant.
# It is 1.32 for the halves of a Gaussian and 1.73 for any cut of a uniform continuum.
MIN_GAP_RATIO = 2.1
# Distance between the means, after the discount for short histories, in units of RESOLUTION.
MIN_DISTANCE = 1.0
# Weight, in members, of the variation between near neighbors in a part's covariance. A few members
# always have a gap in some of the many directions.
PRIOR_MEMBERS = 2.0
# A supernode does not record the directions of its spread. Assume that each block's spread lies
# in this many directions, one of which is the discriminant.
BLOCK_RANK = 2.0
# Weight, in supernodes, of the isotropic term that regularizes the covariance between them.
SHRINKAGE_SUPERNODES = 3.0
MIN_DEVIATION = 0.08 * RESOLUTION
# Distance that one unit of a history coordinate explains in each block.
UNCERTAINTY_GAINS = {"daily": 1.5, "weekend": 2.5, "weekday": 2.5}
IMBALANCE_GAIN = 6.0

_BLOCK_SIZES = BLOCK_MEMBERSHIP.sum(axis=0)
# The history coordinates describe the readings' extent, not the load.
_BEHAVIOR = slice(UNCERTAINTY_INDEX)
_BEHAVIOR_MEMBERSHIP = BLOCK_MEMBERSHIP[_BEHAVIOR]


@dataclass(frozen=True, slots=True, eq=False)
class Part:
    """A set of supernodes, with the moments of its members' signatures."""

    rows: Indexes
    count: float
    mean: Floats
    # Regularized, and without the history coordinates.
    covariance: Floats
    # Per block: mean squared distance of the members from `mean`.
    spreads: Floats


class PartBuilder:
    def __init__(self, nodes: Supernodes) -> None:
        self._nodes = nodes
        distances = compute_squared_distances(nodes.centroids, nodes.centroids)
        np.fill_diagonal(distances, np.inf)
        offsets = nodes.centroids - nodes.centroids[distances.argmin(axis=1)]
        local = nodes.spreads + offsets**2 @ BLOCK_MEMBERSHIP / (2 * nodes.counts[:, None])
        self._prior_spreads = (local + np.median(local, axis=0)) / 2

    def build_part(self, rows: Indexes) -> Part:
        nodes = self._nodes.select_rows(rows)
        count = float(nodes.counts.sum())
        shares = nodes.counts / count
        mean = shares @ nodes.centroids
        offsets = (nodes.centroids - mean)[:, _BEHAVIOR]
        covariance = (offsets.T * shares) @ offsets
        between, within = covariance.diagonal() @ _BEHAVIOR_MEMBERSHIP, shares @ nodes.spreads
        variances = (
            within / BLOCK_RANK
            + between / _BLOCK_SIZES * SHRINKAGE_SUPERNODES / len(rows)
            + shares @ self._prior_spreads[rows] * PRIOR_MEMBERS / count
        )
        covariance += np.diag(_BEHAVIOR_MEMBERSHIP @ variances + MIN_DEVIATION**2)
        return Part(rows, count, mean, covariance, between + within)


def measure_separation(first: Part, second: Part) -> float:
    """Return the lesser of gap ratio and distance, each over its threshold. Above 1 is distinct."""
    offset = first.mean - second.mean
    imbalance, offset = offset[IMBALANCE_INDEX], offset[_BEHAVIOR]
    uncertainty = np.hypot(first.mean[UNCERTAINTY_INDEX], second.mean[UNCERTAINTY_INDEX])
    distance = _discount_distance(offset**2 @ _BEHAVIOR_MEMBERSHIP, uncertainty, imbalance)
    if distance < 1e-6:
        return 0.0
    direction = np.linalg.solve(first.covariance + second.covariance, offset)
    deviations = [np.sqrt(direction @ part.covariance @ direction) for part in (first, second)]
    gap_ratio = float(direction @ offset / sum(deviations))
    required_distance = MIN_DISTANCE * (1 + 1 / min(first.count, second.count))
    return min(gap_ratio / MIN_GAP_RATIO, distance / required_distance)


def measure_radius(part: Part) -> float:
    """Return the members' root mean square distance from their mean, in units of RESOLUTION."""
    return _discount_distance(part.spreads, part.mean[UNCERTAINTY_INDEX], 0.0)


def classify_supernodes(nodes: Supernodes, parts: list[Part]) -> Indexes:
    """Return the position of the nearest part for each supernode, under the pooled covariance."""
    means = np.array([part.mean[_BEHAVIOR] for part in parts])
    weights = np.linalg.inv(np.mean([part.covariance for part in parts], axis=0)) @ means.T
    scores = nodes.centroids[:, _BEHAVIOR] @ weights - np.vecdot(means, weights.T) / 2
    labels: Indexes = scores.argmax(axis=1)
    return labels


def _discount_distance(block_squares: Floats, uncertainty: float, imbalance: float) -> float:
    gains = np.array([UNCERTAINTY_GAINS.get(name, 0.0) for name in BLOCK_SIZES])
    scales = RESOLUTION**2 + (gains * uncertainty) ** 2 + (IMBALANCE_GAIN * imbalance) ** 2
    return float(np.sqrt((block_squares / scales)[:-1].sum()))
