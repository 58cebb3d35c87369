"""A deviation that follows the daylight, as under an overcast sky or on an unlisted holiday.

For example, clouds raise the net load of a feeder with rooftop solar until sunset, and not later.
"""

from typing import NamedTuple

import numpy as np

from meshfl.learning.analog.reductions import compute_mean, compute_median, fill_missing
from meshfl.learning.analog.windows import Indexes, Windows
from meshfl.learning.arrays import Floats

DAYTIME_FEATURE_COUNT = 17
# By the local clock. A day's deviation is measured from _FIRST_HOUR on, until that hour recurs.
_NOON_HOUR, _FIRST_HOUR = 12.5, 7.5
# The night and its last part, which show an older deviation, start this long before _FIRST_HOUR.
_NIGHT_HOURS, _DAWN_HOURS = 9, 3
# The level is 0 up to these multiples of the other days' median size and of the noise, and 1 from
# twice the larger one.
_MIN_DAY_RATIO, _MIN_NOISE_RATIO = 2, 0.8
# It falls to 0 from this share of the deviation at night to twice that. A step has 0.8.
_MAX_NIGHT_RATIO = 0.3
_EPSILON = np.float32(0.003)


class Daytime(NamedTuple):
    # [row, lead]: the residual if the deviation follows the daylight until sunset, and then ends.
    offsets: Floats
    # [row]: from 0 to 1, as the newest day's deviation grows from a usual size to twice that.
    levels: Floats
    # [row, feature]
    features: Floats


def measure_daytime(
    windows: Windows, loads: Floats, days: Floats, spreads: Floats, leads: Indexes
) -> Daytime:
    """`loads` and `days`, their residuals, are [row, day, slot]. The last slot is the origin's.

    `spreads` is [row, slot]: the usual size of a residual.
    """
    day_steps = windows.day_steps
    step_hours, ages = (
        np.float32(24 / day_steps),
        np.arange(day_steps - 1, -1, -1, dtype=np.float32),
    )
    origin_hours = (
        (windows.local_origins[:, None] % day_steps).astype(np.float32) + 0.5
    ) * step_hours
    origin_hours = (origin_hours - _FIRST_HOUR) % 24 + _FIRST_HOUR
    hours = origin_hours - ages * step_hours
    daylight = _compute_daylight(hours)
    is_night, is_dawn = (
        ((hours > _FIRST_HOUR - span) & (daylight == 0)).astype(np.float32)
        for span in (_NIGHT_HOURS, _DAWN_HOURS)
    )
    is_dawn *= hours < _NOON_HOUR
    is_reading, residuals = (days == days).astype(np.float32), fill_missing(days)

    def regress(shape: Floats) -> Floats:
        """Return [row, day]: the factor of `shape`, or NaN for a day without readings there."""
        sums, energies = (
            np.vecdot(x, shape[:, None]) for x in (residuals, is_reading * shape[:, None])
        )
        return np.asarray(sums / energies)

    # On the morning after a deviation, only the last 24 hours as a whole show it.
    whole_day = _compute_daylight(hours % 24)
    factors, nights, day_factors = map(regress, (daylight, is_night, whole_day))
    factor, night, day_factor = (fill_missing(x[:, -1:]) for x in (factors, nights, day_factors))
    usual_factor, usual_night, usual_day_factor, usual_contrast = (
        fill_missing(compute_median(np.abs(values[:, :-1])))[:, None] + _EPSILON
        for values in (factors, nights, day_factors, factors - fill_missing(nights))
    )
    noise, day_noise = (
        (np.vecdot(spreads, shape) / (np.vecdot(shape, shape) + _EPSILON))[:, None] + _EPSILON
        for shape in (daylight, whole_day)
    )
    dawn = fill_missing(regress(is_dawn)[:, -1:])
    levels = np.maximum(
        _compute_levels(factor, usual_factor, noise, night),
        _compute_levels(day_factor, usual_day_factor, day_noise, night),
    )

    weights = is_reading[:, -1] * (hours > _FIRST_HOUR - _NIGHT_HOURS)
    errors = np.abs(residuals[:, -1] - factor * daylight)
    sizes = np.vecdot(np.abs(residuals[:, -1]), weights)[:, None] + _EPSILON
    rest_shapes = daylight, whole_day.copy(), np.ones_like(daylight)
    # The usual load of a solar site falls with the daylight, and that of an office rises.
    whole_day -= compute_mean(whole_day)[:, None]
    profile = fill_missing(loads[:, -1] - days[:, -1])
    relief = np.vecdot(profile, whole_day) / (np.vecdot(whole_day, whole_day) + 1e-3)
    features = [
        np.arcsinh(factor / usual_factor) / 2,
        np.arcsinh(night / usual_night) / 2,
        np.arcsinh((factor - night) / usual_contrast) / 2,
        np.log(usual_contrast / usual_night),
        np.log(usual_factor / noise),
        (night * factor / (factor**2 + _EPSILON**2)).clip(-2, 2),
        2 * np.minimum(np.vecdot(errors, weights)[:, None] / sizes, 2) - 1,
        np.arcsinh(relief[:, None] * factor / (factor**2 + _EPSILON**2)),
        np.arcsinh(2 * factor),
        np.arcsinh(day_factor / usual_day_factor) / 2,
        np.arcsinh(2 * day_factor),
        (dawn * factor / (factor**2 + _EPSILON**2)).clip(-2, 2),
        np.arcsinh(dawn / usual_night) / 2,
        *_compare_with_rest_days(windows, loads, residuals[:, -1], rest_shapes),
        levels,
    ]
    offsets = factor * _compute_daylight(origin_hours + leads.astype(np.float32) * step_hours)
    return Daytime(offsets, levels[:, 0], np.concatenate(features, 1))


def _compare_with_rest_days(
    windows: Windows, loads: Floats, residuals: Floats, shapes: tuple[Floats, ...]
) -> list[Floats]:
    """Return, for each of `shapes` as weights, how much closer the newest day is to a rest day."""
    earlier = loads[:, :-1]
    is_rest_day = windows.is_rest_day[:, : earlier[0].size].reshape(earlier.shape)
    rest_loads = compute_median(np.where(is_rest_day, earlier, np.float32(np.nan)).mT.copy())
    errors = fill_missing(np.abs(loads[:, -1] - rest_loads), np.abs(residuals))
    return [
        np.log(
            (np.vecdot(errors, shape) + _EPSILON) / (np.vecdot(np.abs(residuals), shape) + _EPSILON)
        )[:, None]
        for shape in shapes
    ]


def _compute_levels(
    factors: Floats, usual_factors: Floats, noise: Floats, nights: Floats
) -> Floats:
    thresholds = np.maximum(_MIN_DAY_RATIO * usual_factors, _MIN_NOISE_RATIO * noise)
    night_ratios = nights * factors / (factors**2 + _EPSILON**2)
    levels = (np.abs(factors) / thresholds - 1).clip(0, 1)
    return np.asarray(levels * (2 - night_ratios / _MAX_NIGHT_RATIO).clip(0, 1))


def _compute_daylight(hours: Floats) -> Floats:
    """Return 1 at noon, and 0 before sunrise and after sunset, also on the adjacent days."""
    angles = np.minimum(np.abs(hours - _NOON_HOUR), 12) * np.float32(np.pi / 12)
    return np.asarray(np.maximum(np.cos(angles), 0))
