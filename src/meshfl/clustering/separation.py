"""The stopping rule: whether two sets of supernodes are distinct groups or one continuum.

Two conditions make groups distinct. The gap ratio, which is free of scale, requires a density
valley between them. The distance requires a difference that matters to a model and exceeds what
weather, short histories and faulty sensors explain. journal/stopping-rule.md has the measurements.
"""

from dataclasses import dataclass

import numpy as np

from meshfl.clustering import parameters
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

# By block, without the history block.
_IS_WEEKLY = np.isin([*BLOCK_SIZES], ["weekend", "weekday"])[:-1]
_IS_NOISE = np.isin([*BLOCK_SIZES], ["dynamics", "level", "moments"])[:-1]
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
        self._prior_spreads = np.median(local, axis=0)

    def build_part(self, rows: Indexes) -> Part:
        nodes = self._nodes.select_rows(rows)
        count = float(nodes.counts.sum())
        shares = nodes.counts / count
        mean = shares @ nodes.centroids
        offsets = (nodes.centroids - mean)[:, _BEHAVIOR]
        covariance = (offsets.T * shares) @ offsets
        between, within = covariance.diagonal() @ _BEHAVIOR_MEMBERSHIP, shares @ nodes.spreads
        variances = (
            within / parameters.BLOCK_RANK + self._prior_spreads * parameters.PRIOR_MEMBERS / count
        )
        covariance += np.diag(
            _BEHAVIOR_MEMBERSHIP @ variances + (parameters.MIN_DEVIATION * RESOLUTION) ** 2
        )
        return Part(rows, count, mean, covariance, between + within, shares @ nodes.sketches)


def measure_distance(first: Part, second: Part) -> float:
    """Return the distance between the means, in units of what one group may show."""
    block_squares = (first.mean - second.mean)[_BEHAVIOR] ** 2 @ _BEHAVIOR_MEMBERSHIP
    distance = _scale_distance(block_squares, _compute_squared_tolerances(first, second))
    # The mean of a few members is itself uncertain.
    return distance / (1 + 1 / min(first.count, second.count))


def measure_separation(first: Part, second: Part) -> float:
    """Return the lesser of gap ratio and distance, each over its threshold. Above 1 is distinct."""
    offset, distance = (first.mean - second.mean)[_BEHAVIOR], measure_distance(first, second)
    if distance < 1e-6:
        return 0.0
    direction = np.linalg.solve(first.covariance + second.covariance, offset)
    deviations = [np.sqrt(direction @ part.covariance @ direction) for part in (first, second)]
    gap_ratio = float(direction @ offset / sum(deviations))
    return min(gap_ratio / parameters.MIN_GAP_RATIO, distance)


def measure_radius(part: Part) -> float:
    """Return the members' root mean square distance from their mean, in units of RESOLUTION."""
    explained = parameters.RADIUS_GAIN * ~_IS_NOISE * part.mean[UNCERTAINTY_INDEX]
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
    sketch_offset = (first.sketch - second.sketch) / RESOLUTION
    sketch_distance = float(sketch_offset @ sketch_offset) / len(sketch_offset)
    weight = min(1.0, sketch_distance / parameters.UNRELATED_SKETCH_DISTANCE)
    variance = first.mean[UNCERTAINTY_INDEX] ** 2 + second.mean[UNCERTAINTY_INDEX] ** 2
    imbalance = first.mean[IMBALANCE_INDEX] - second.mean[IMBALANCE_INDEX]
    size_ratio = min(first.count, second.count) / max(first.count, second.count)
    tolerances: Floats = (
        (parameters.TOLERANCE * RESOLUTION) ** 2
        + np.where(_IS_WEEKLY, parameters.WEEKLY_FACTOR**2, 1)
        * (
            parameters.WEATHER_GAIN**2 * weight * variance
            + (parameters.IMBALANCE_GAIN * imbalance) ** 2
        )
        + _IS_NOISE
        * (parameters.DEFECT_TOLERANCE * RESOLUTION) ** 2
        / (1 + (size_ratio / parameters.DEFECT_SHARE) ** 2)
    )
    return tolerances


def _scale_distance(block_squares: Floats, squared_tolerances: Floats) -> float:
    """Return the norm of `block_squares`, without the history block, in units of the tolerances."""
    return float(np.sqrt((block_squares[:-1] / squared_tolerances).sum()))
