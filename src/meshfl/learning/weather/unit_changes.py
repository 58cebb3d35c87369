"""Removes the values that precede a change of unit, such as from Fahrenheit to Celsius.

The device learns any unit that is used throughout, and a forecast has one unit. So the unit has
changed where the means before and after an hour differ by about a conversion, and so do two issues
on the hours that both cover, from the first one on. For example, a front is in both issues, and
km/h only in one.

Within observations, and between issues without common hours, only a jump between consecutive values
shows the change. A front can have that too, so there the wind's higher mean must also be a gale.
"""

from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from meshfl.learning.weather.zone_weather import IssueRows

# By variable index, a slope and an offset: a value above `slope * lower + offset` is closer to the
# conversion of `lower` than to `lower`. The conversions are 1.8 * C + 32, and 3.6 * m/s.
# The wind's offset exceeds the error of its forecast, which dominates the ratios in a calm.
_THRESHOLDS = {0: (1.4, 16.0), 2: (3.6**0.5, 2.0)}
# The two temperature scales meet at -40, where real changes would pass the threshold.
_MIN_JUMPS = {0: 10.0, 2: 0.0}
# Across a gap, the weather itself can change. A jump must exceed the above by this much for each
# missing hour, up to the second value, since even a day's change seldom exceeds 25 K.
_GAP_ALLOWANCES = {0: (1.0, 15.0), 2: (0.0, 0.0)}
# Fewer values after the jump may be one outlier of the temperature, or a squall.
_MIN_LATER_VALUE_COUNTS = {0: 2, 2: 12}
# For the higher of the two means. The wind's is the lower limit of Beaufort force 8, in m/s.
_MIN_HIGHER_MEANS = {0: -np.inf, 2: 17.2}
# Over a shorter span, two issues can differ in the time of a front.
_MIN_COMMON_SPAN_HOURS = 12


def remove_former_units(
    values: NDArray[np.float64], read_issue_rows: Callable[[int], IssueRows] | None = None
) -> bool:
    """Set them to NaN in `values`, [variable, hour]. Return whether there were any.

    `read_issue_rows` takes a variable's index. Without it, `values` are one series of observations.
    """
    has_change = False
    for variable, min_later_count in _MIN_LATER_VALUE_COUNTS.items():
        (hours,) = np.isfinite(values[variable]).nonzero()
        if len(hours) <= min_later_count:
            continue
        series, counts = values[variable, hours], np.arange(1, len(hours))
        sums = series.cumsum()
        means = sums[:-1] / counts, (sums[-1] - sums[:-1]) / counts[::-1]
        shifts = _compare_units(variable, *means)
        if not len(changes := shifts[: len(hours) - min_later_count].nonzero()[0]):
            continue
        jumps = _compare_units(variable, series[changes], series[changes + 1])
        jumps *= np.maximum(*means)[changes] >= _MIN_HIGHER_MEANS[variable]
        hourly_allowance, max_allowance = _GAP_ALLOWANCES[variable]
        allowances = np.minimum(hourly_allowance * (np.diff(hours)[changes] - 1), max_allowance)
        jumps *= np.abs(np.diff(series)[changes]) > _MIN_JUMPS[variable] + allowances
        if read_issue_rows:
            hour_pairs = hours[[changes, changes + 1]]
            _compare_issues(jumps, variable, read_issue_rows(variable), hour_pairs)
        if len(changes := changes[jumps == shifts[changes]]):
            values[variable, : hours[changes[-1]] + 1], has_change = np.nan, True
    return has_change


def _compare_issues(
    jumps: NDArray[np.float64], variable: int, rows: IssueRows, hour_pairs: NDArray[np.intp]
) -> None:
    """Edit `jumps`, [pair], where the issues of `hour_pairs`, [earlier or later, pair], decide."""
    is_covered = np.isfinite(rows.values)
    earlier, later = len(is_covered) - 1 - is_covered[::-1, hour_pairs].argmax(axis=0)
    jumps[(earlier == later) & (later >= rows.observation_count)] = 0
    for pair in np.flatnonzero(earlier != later):
        issues = [earlier[pair], later[pair]]
        common_hours = np.flatnonzero(is_covered[issues].all(axis=0))
        if len(common_hours) and np.ptp(common_hours) >= _MIN_COMMON_SPAN_HOURS:
            common_values = rows.values[issues][:, common_hours]
            sign = _compare_units(variable, *common_values.mean(1))
            # A revision grows with the lead, but a conversion also applies to the first hour.
            lower, higher = common_values[:: int(sign) or 1, 0]
            is_converted = higher >= _THRESHOLDS[variable][0] * lower + _MIN_JUMPS[variable]
            jumps[pair] = sign * is_converted


def _compare_units(
    variable: int, earlier: NDArray[np.float64], later: NDArray[np.float64]
) -> NDArray[np.float64]:
    """Return 1 where `later` resembles the conversion of `earlier`, -1 for the reverse, or 0."""
    slope, offset = _THRESHOLDS[variable]
    lower, higher = np.minimum(earlier, later), np.maximum(earlier, later)
    is_converted = higher > np.maximum(slope * lower + offset, lower + _MIN_JUMPS[variable])
    return np.asarray(np.sign(later - earlier) * is_converted)
