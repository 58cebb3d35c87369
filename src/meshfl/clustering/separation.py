"""The stopping rule: whether two sets of supernodes are distinct groups or one continuum.

Two conditions make groups distinct. The gap ratio, which is free of scale, requires a density
valley between them. The distance requires a difference that matters to a model and exceeds what
weather, short histories and faulty sensors explain. journal/stopping-rule.md has the measurements.
"""

from dataclasses import dataclass

import numpy as np

from meshfl.clustering.coarsening import Supernodes, compute_squared_distances
from meshfl.clustering.encoding import (
    BLOCK_MEMBERSHIP,
    IMBALANCE_INDEX,
    RESOLUTION,
    UNCERTAINTY_INDEX,
    Floats,
    Indexes,
)

# Distance between the means over the sum of the standard deviations, along Fisher's discriminant.
# It is 1.32 for the halves of a Gaussian and 1.73 for any cut of a uniform continuum.
MIN_GAP_RATIO = 2.5
# Distance between the means, with each block in units of its tolerance.
MIN_DISTANCE = 1.0
# Weight, in members, of the variation between near neighbors in a part's covariance. A few members
# always have a gap in some of the many directions.
PRIOR_MEMBERS = 2.0
# A supernode does not record the directions of its spread. Assume that each block's spread lies
# in this many directions, one of which is the discriminant.
BLOCK_RANK = 3.0
# Weight, in supernodes, of the isotropic term that regularizes the covariance between them.
SHRINKAGE_SUPERNODES = 3.0
MIN_DEVIATION = 0.08 * RESOLUTION

# A block's tolerance, in units of RESOLUTION, is the root sum of squares of four terms. The arrays
# are by block: daily, weekend, weekday, dynamics, level, moments.
BASE_TOLERANCES = np.array([0.7, 0.65, 0.55, 0.7, 0.85, 1.1])
# Per unit of standard error, between parts with unrelated weather.
UNCERTAINTY_GAINS = np.array([1.5, 5.5, 3, 1, 1, 1])
# Per unit of difference in how the parts' readings cover the week.
IMBALANCE_GAINS = np.array([4, 18, 10, 4, 4, 4])
# For a part that may be the noisy sensors of the other. The term's square has half of its weight
# where the ratio of their sizes is DEFECT_SHARE.
DEFECT_TOLERANCES = np.array([0, 0, 0, 1.6, 1.6, 1.6])
DEFECT_SHARE = 0.04
# Weather counts as unrelated from this mean squared difference between the parts' sketches. Under
# the same weather only MIN_UNCERTAINTY_WEIGHT of the squared standard error applies.
UNRELATED_SKETCH_DISTANCE = 0.5 * RESOLUTION**2
MIN_UNCERTAINTY_WEIGHT = 0.15
# Radius that one unit of standard error explains, by block.
RADIUS_GAINS = np.array([1.5, 2.5, 2.5, 0, 0, 0])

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
    sketch: Floats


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
        return Part(rows, count, mean, covariance, between + within, shares @ nodes.sketches)


def measure_separation(first: Part, second: Part) -> float:
    """Return the lesser of gap ratio and distance, each over its threshold. Above 1 is distinct."""
    offset = (first.mean - second.mean)[_BEHAVIOR]
    block_squares = offset**2 @ _BEHAVIOR_MEMBERSHIP
    distance = _scale_distance(block_squares, _compute_squared_tolerances(first, second))
    if distance < 1e-6:
        return 0.0
    direction = np.linalg.solve(first.covariance + second.covariance, offset)
    deviations = [np.sqrt(direction @ part.covariance @ direction) for part in (first, second)]
    gap_ratio = float(direction @ offset / sum(deviations))
    required_distance = MIN_DISTANCE * (1 + 1 / min(first.count, second.count))
    return min(gap_ratio / MIN_GAP_RATIO, distance / required_distance)


def measure_radius(part: Part) -> float:
    """Return the members' root mean square distance from their mean, in units of RESOLUTION."""
    explained = RADIUS_GAINS * part.mean[UNCERTAINTY_INDEX]
    return _scale_distance(part.spreads, RESOLUTION**2 + explained**2)


def classify_supernodes(nodes: Supernodes, parts: list[Part]) -> Indexes:
    """Return the position of the nearest part for each supernode, under the pooled covariance."""
    means = np.array([part.mean[_BEHAVIOR] for part in parts])
    weights = np.linalg.inv(np.mean([part.covariance for part in parts], axis=0)) @ means.T
    scores = nodes.centroids[:, _BEHAVIOR] @ weights - np.vecdot(means, weights.T) / 2
    labels: Indexes = scores.argmax(axis=1)
    return labels


def _compute_squared_tolerances(first: Part, second: Part) -> Floats:
    """Return, by block, the squared distance that the parts may have if they are one group."""
    sketch_offset = first.sketch - second.sketch
    sketch_distance = sketch_offset @ sketch_offset / len(sketch_offset)
    weight = min(1.0, MIN_UNCERTAINTY_WEIGHT + sketch_distance / UNRELATED_SKETCH_DISTANCE)
    variance = first.mean[UNCERTAINTY_INDEX] ** 2 + second.mean[UNCERTAINTY_INDEX] ** 2
    imbalance = first.mean[IMBALANCE_INDEX] - second.mean[IMBALANCE_INDEX]
    size_ratio = min(first.count, second.count) / max(first.count, second.count)
    tolerances: Floats = (
        (BASE_TOLERANCES * RESOLUTION) ** 2
        + UNCERTAINTY_GAINS**2 * (weight * variance)
        + (IMBALANCE_GAINS * imbalance) ** 2
        + (DEFECT_TOLERANCES * RESOLUTION) ** 2 / (1 + (size_ratio / DEFECT_SHARE) ** 2)
    )
    return tolerances


def _scale_distance(block_squares: Floats, squared_tolerances: Floats) -> float:
    """Return the norm of `block_squares`, without the history block, in units of the tolerances."""
    return float(np.sqrt((block_squares[:-1] / squared_tolerances).sum()))
