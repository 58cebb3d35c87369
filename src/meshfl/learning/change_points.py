"""Finds the day on which a device's load changed its kind, so that a signature omits the old kind.

A signature of both kinds would lie between two groups, and many of them would form a cluster. The
test is a two-sample F statistic of daily features, maximized over the day of the change.
journal/change-points.md has the measurements.
"""

from typing import NamedTuple

import numpy as np

from meshfl.clustering.encoding import Floats, Indexes

# A change counts once it has lasted this many days, which is longer than most holidays.
_MIN_CHANGE_DAYS = 6.5
# Added to a day's mean squared increment, as a fraction of the load's variance.
_MIN_INCREMENT_POWER = 0.003


class _FeatureTest(NamedTuple):
    # The F statistic at which this feature alone shows a change.
    threshold: float
    # Added to the day-to-day standard deviation of each coordinate, as a root sum of squares, so
    # that a small change in a very regular load does not count.
    min_deviation: float


_SHAPE_TEST = _FeatureTest(threshold=13.0, min_deviation=0.1)
# Weather shifts the level of whole days for weeks.
_LEVEL_TEST = _FeatureTest(threshold=200.0, min_deviation=0.15)
_LOG_POWER_TEST = _FeatureTest(threshold=50.0, min_deviation=0.25)


def find_change_days(
    interval_means: Floats, increment_powers: Floats, coverage: Floats, day_types: Floats
) -> Indexes:
    """Return the first day of each device's present behavior, or 0 without a change.

    `interval_means` are residuals by [device, day, interval], which sum to 0 for each day type.
    `increment_powers` (the mean squared increment of the residuals) and `coverage` (the share of
    slots with a reading) are by [device, day]. `day_types` is a mask by [day type, day].
    """
    typed_coverage = coverage[:, None] * day_types
    # By [device, day type, last day before the change].
    days_before = typed_coverage.cumsum(axis=2)
    days_after = days_before[:, :, -1:] - days_before
    weights = 1 / np.maximum(days_before, 1) + 1 / np.maximum(days_after, 1)
    degrees_of_freedom = np.maximum(coverage.sum(axis=1, keepdims=True) - 2 * len(day_types), 1)
    # [day type, last day before the change, day]
    prefix_masks = np.tri(coverage.shape[1], dtype=np.float32) * day_types[:, None]

    def score_feature(residuals: Floats, test: _FeatureTest) -> Floats:
        sums = prefix_masks @ residuals[:, None]
        explained = (np.einsum("...i,...i", sums, sums) * weights).sum(axis=1)
        unexplained = np.einsum("...ij,...ij", residuals, residuals)[:, None] - explained
        variance = np.maximum(unexplained, 0) / degrees_of_freedom
        variance += residuals.shape[2] * test.min_deviation**2
        return np.asarray(explained / variance / test.threshold)

    levels = interval_means.mean(axis=2, keepdims=True)
    log_powers = np.log(increment_powers + _MIN_INCREMENT_POWER) * coverage
    type_means = (log_powers @ day_types.T)[..., None] / np.maximum(days_before[:, :, -1:], 1e-3)
    log_powers -= (type_means * typed_coverage).sum(axis=1)
    scores = (
        score_feature(interval_means - levels, _SHAPE_TEST)
        + score_feature(levels, _LEVEL_TEST)
        + score_feature(log_powers[..., None], _LOG_POWER_TEST)
    )
    last_days = scores.argmax(axis=1)
    new_day_counts = days_after[np.arange(len(scores)), :, last_days].sum(axis=1)
    is_changed = (scores.max(axis=1) > 1) & (new_day_counts >= _MIN_CHANGE_DAYS)
    # The change can lie within the first new day, which is omitted if enough others remain.
    return np.where(is_changed, last_days + 1 + (new_day_counts >= _MIN_CHANGE_DAYS + 1), 0)
