"""Finds lasting steps in a device's daily load, so that older days can be rescaled to today's.

A step is a change of the logarithm of the daily mean that neither the weekly cycle nor the
device's usual variation explains. It is confirmed after two to four days; until then,
shifts.py follows it.
"""

import numpy as np
from numpy.typing import NDArray

from meshfl.learning.arrays import Floats, compute_median_of_three, select_ranked

# Weather moves a day's load by up to this factor.
MIN_STEP_RATIO = 1.6
# A step also exceeds this multiple of the median change over two days: 4 standard deviations.
MIN_STEP_MULTIPLE = 6.0
# A day with under 1/20 of the later load is an outage, and does not show the load's shape.
MAX_FACTOR = 20.0
# Days at one level that confirm it. Shorter episodes are ignored.
MIN_LEVEL_DAYS = 2
# The level of an outage, relative to the mean. It keeps the logarithm finite.
_OUTAGE_LEVEL = 0.003
_WEEK_DAYS = 7


def compute_day_factors(days: Floats) -> Floats:
    """Return the factor that brings each row of `days`, [day, slot], to the newest level.

    The factor is NaN for a day that must be ignored: an outage, or one that contains a step.
    """
    factors = np.ones(len(days), np.float32)
    is_reading = days == days
    magnitudes = compute_median_of_three(np.where(is_reading, np.abs(days), 0).reshape(1, -1))
    counts = is_reading.sum(axis=1)
    (known_days,) = (2 * counts > days.shape[1]).nonzero()
    means = magnitudes.reshape(days.shape).sum(axis=1)[known_days] / counts[known_days]
    if len(known_days) <= 2 * MIN_LEVEL_DAYS or not means.any():
        return factors
    levels = _remove_weekly_cycle(np.log(means + _OUTAGE_LEVEL * means.mean()), known_days)
    changes = np.abs(levels[2:] - levels[:-2])
    threshold = max(np.log(MIN_STEP_RATIO), MIN_STEP_MULTIPLE * select_ranked(changes, 0.5))
    if changes.max() <= threshold:
        return factors
    (steady,) = np.concatenate([[True], changes <= threshold, [True]]).nonzero()
    runs = np.split(steady, np.flatnonzero(np.diff(steady) > 1) + 1)
    runs = [run for run in runs if len(run) >= MIN_LEVEL_DAYS]
    if not runs:
        return factors
    factors[: known_days[runs[-1][0]]] = np.nan
    later_level = np.median(levels[runs[-1][:_WEEK_DAYS]])
    for run in reversed(runs[:-1]):
        offset = later_level - np.median(levels[run[-_WEEK_DAYS:]])
        # The level before an episode that has ended is today's.
        offset = offset if abs(offset) > threshold / 2 else np.float32(0)
        if offset < np.log(MAX_FACTOR):
            factors[known_days[run[0]] : known_days[run[-1]] + 1] = np.exp(offset)
            later_level = np.median(levels[run[:_WEEK_DAYS]]) + offset
    return factors


def find_episodes(log_ratios: Floats, min_step_count: int) -> list[slice]:
    """Return the range of steps in which the load was most clearly too high, and that of too low.

    `log_ratios` compares each load with the usual one, and is NaN where either is unknown. A range
    under `min_step_count` counts only if it has not ended.
    """
    episodes = []
    for sign in (1, -1):
        evidence = np.nan_to_num((sign * log_ratios).clip(0, 1) - np.log(MIN_STEP_RATIO))
        totals = np.concatenate([[0], evidence.cumsum()])
        stop = int((totals - np.minimum.accumulate(totals)).argmax())
        start = stop - int(totals[stop::-1].argmin())
        if stop - start >= (1 if stop == len(evidence) else min_step_count):
            episodes.append(slice(start, stop))
    return episodes


def _remove_weekly_cycle(levels: Floats, days: NDArray[np.intp]) -> Floats:
    """Subtract from each day-to-day change the median change on that day of the week."""
    changes = np.full((days[-1] // _WEEK_DAYS + 2, _WEEK_DAYS), np.nan, np.float32)
    changes.flat[days[1:]] = np.where(np.diff(days) == 1, np.diff(levels), np.nan)
    # An extra change of 0 breaks the tie of an even number of weeks.
    changes[-1] = np.where((changes == changes).sum(axis=0) % 2, np.nan, 0)
    usual_changes = select_ranked(changes, 0.5)
    return np.asarray(levels - (usual_changes - usual_changes.mean()).cumsum()[days % _WEEK_DAYS])
