"""The separation test: whether two parts are distinct groups or one continuum.

Two conditions make groups distinct. The gap ratio, which is free of scale, requires a density
valley between them. The distance requires a difference that matters to a model and exceeds what
weather, short histories and faulty sensors explain. journal/exact-covariances.md has the
measurements.
"""

from collections.abc import Sequence

import numpy as np

from meshfl.clustering import parameters
from meshfl.clustering.coarsening import Supernodes
from meshfl.clustering.encoding import (
    BLOCK_SIZES,
    IMBALANCE_INDEX,
    RESOLUTION,
    UNCERTAINTY_INDEX,
    Floats,
    Indexes,
)
from meshfl.clustering.parts import BEHAVIOR, BEHAVIOR_MEMBERSHIP, IS_WEEKLY_BLOCK, Part

# Avoids a division by zero for parts with equal means.
_EPSILON = 1e-12
# By block, without the history block.
_IS_WEEKLY = IS_WEEKLY_BLOCK[:-1]
_IS_NOISE = np.isin([*BLOCK_SIZES], ["dynamics", "level", "moments"])[:-1]
# A group varies in every coordinate, so a squared tolerance is proportional to the block's size.
_RELATIVE_SIZES = BEHAVIOR_MEMBERSHIP.sum(axis=0) / BEHAVIOR_MEMBERSHIP.sum(axis=0).mean()


def measure_separations(pairs: Sequence[tuple[Part, Part]]) -> Floats:
    """Return a soft minimum of gap ratio and distance, each over its threshold.

    A pair that scores above 1 is distinct.
    """
    # Each array is by [side, pair].
    counts, means, covariances, sketches = (
        np.array([[getattr(part, field) for part in side] for side in zip(*pairs, strict=True)])
        for field in ("count", "mean", "covariance", "sketch")
    )
    offsets = (means[0] - means[1])[:, BEHAVIOR]
    size_ratios = (counts.min(axis=0) / counts.max(axis=0))[:, None]
    defect_squares = parameters.DEFECT_TOLERANCE**2 / (
        1 + (size_ratios / parameters.DEFECT_SHARE) ** 2
    )
    squared_tolerances = _compute_history_variances(means, sketches) + (
        (parameters.TOLERANCE**2 + defect_squares) * RESOLUTION**2 * _RELATIVE_SIZES
    )
    distances = np.sqrt((offsets**2 @ BEHAVIOR_MEMBERSHIP / squared_tolerances).sum(axis=1))
    gaps = _measure_gap_ratios(offsets, covariances) / parameters.MIN_GAP_RATIO
    reciprocals = 1 / np.maximum([gaps, distances], _EPSILON)
    scores: Floats = 1 / np.linalg.norm(reciprocals, parameters.CONDITION_NORM_ORDER, axis=0)
    return scores


def measure_gap_ratio(first: Part, second: Part) -> float:
    offsets = (first.mean - second.mean)[None, BEHAVIOR]
    return _measure_gap_ratios(offsets, np.array([[first.covariance], [second.covariance]])).item()


def measure_radius(part: Part) -> float:
    """Return the members' root mean square distance from their mean, in units of RESOLUTION."""
    return _compute_discounted_norm(part.spreads, part.mean[UNCERTAINTY_INDEX])


def measure_distance(first: Part, second: Part) -> float:
    """Return the distance between the parts' means, in the metric of measure_radius."""
    squares = (first.mean - second.mean)[BEHAVIOR] ** 2 @ BEHAVIOR_MEMBERSHIP
    uncertainty = (first.mean[UNCERTAINTY_INDEX] + second.mean[UNCERTAINTY_INDEX]) / 2
    return _compute_discounted_norm(squares, uncertainty)


def measure_daily_distance(first: Part, second: Part) -> float:
    """Return the distance between the parts' means without the blocks that need a whole week."""
    squares = (first.mean - second.mean)[BEHAVIOR] ** 2 @ BEHAVIOR_MEMBERSHIP
    return _compute_discounted_norm(squares * ~_IS_WEEKLY, 0.0)


def classify_supernodes(nodes: Supernodes, parts: list[Part]) -> Indexes:
    """Return, for each supernode, the index of the part under which it is most likely."""
    pooled = np.mean([part.covariance for part in parts], axis=0)
    costs = []
    for part in parts:
        # The part's own covariance prevails once it has more members than dimensions.
        own_share = part.count / (part.count + len(pooled))
        factor = np.linalg.cholesky(own_share * part.covariance + (1 - own_share) * pooled)
        whitened = (nodes.centroids - part.mean)[:, BEHAVIOR] @ np.linalg.inv(factor).T
        # The negative logarithm of a Cauchy density, since faulty sensors give a group long tails.
        tails = (len(pooled) + 1) / 2 * np.log1p(np.vecdot(whitened, whitened))
        costs.append(np.log(factor.diagonal()).sum() + tails)
    labels: Indexes = np.argmin(costs, axis=0)
    return labels


def _compute_discounted_norm(squares: Floats, uncertainty: float) -> float:
    """Return the root of the sum of `squares`, by block, less what `uncertainty` explains."""
    explained = parameters.RADIUS_GAIN * ~_IS_NOISE * uncertainty
    return float(np.sqrt((squares / (RESOLUTION**2 + explained**2)).sum()))


def _compute_history_variances(means: Floats, sketches: Floats) -> Floats:
    """Return, by [pair, block], the squared distance that weather and uneven histories explain."""
    weather = (((sketches[0] - sketches[1]) / RESOLUTION) ** 2).mean(axis=1)
    weather *= (means[..., UNCERTAINTY_INDEX] ** 2).sum(axis=0)
    imbalance = (means[0] - means[1])[:, IMBALANCE_INDEX]
    total = parameters.WEATHER_GAIN**2 * weather + (parameters.IMBALANCE_GAIN * imbalance) ** 2
    return np.outer(total, np.where(_IS_WEEKLY, parameters.WEEKLY_FACTOR**2, 1))


def _measure_gap_ratios(offsets: Floats, covariances: Floats) -> Floats:
    """Return the offsets over the sum of both sides' deviations, along Fisher's discriminant."""
    directions = np.linalg.solve(covariances[0] + covariances[1], offsets[..., None])
    deviations = np.sqrt((covariances @ directions * directions).sum(axis=-2)).sum(axis=0)
    ratios: Floats = np.vecdot(directions[..., 0], offsets) / np.maximum(deviations[:, 0], _EPSILON)
    return ratios
