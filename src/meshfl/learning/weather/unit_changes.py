"""Removes the values that precede a change of unit, such as from Fahrenheit to Celsius.

The device learns any unit that is used throughout. A change of unit is a jump between consecutive
values that also separates the means before and after it. A cold spell lacks the jump, and a gust
lacks the lasting difference. A front can have both, so the wind's higher mean must also be a gale.
"""

import numpy as np
from numpy.typing import NDArray

# By variable index, a slope and an offset: a value above `slope * lower + offset` is closer to the
# conversion of `lower` than to `lower`. The conversions are 1.8 * C + 32, and 3.6 * m/s.
# The wind's offset exceeds the error of its forecast, which dominates the ratios in a calm.
_THRESHOLDS = {0: (1.4, 16.0), 2: (3.6**0.5, 2.0)}
# The two temperature scales meet at -40, where real changes would pass the threshold.
_MIN_JUMPS = {0: 10.0, 2: 0.0}
# Fewer values after the jump may be one outlier of the temperature, or a squall.
_MIN_LATER_VALUE_COUNTS = {0: 2, 2: 12}
# For the higher of the two means. The wind's is the lower limit of Beaufort force 8, in m/s.
_MIN_HIGHER_MEANS = {0: -np.inf, 2: 17.2}


def remove_former_units(values: NDArray[np.float64]) -> bool:
    """Set them to NaN in `values`, [variable, hour]. Return whether there were any."""
    has_change = False
    for variable, min_later_count in _MIN_LATER_VALUE_COUNTS.items():
        (hours,) = np.isfinite(values[variable]).nonzero()
        if len(hours) <= min_later_count:
            continue
        series, counts = values[variable, hours], np.arange(1, len(hours))
        sums = series.cumsum()
        means = sums[:-1] / counts, (sums[-1] - sums[:-1]) / counts[::-1]
        jumps = _compare_units(variable, series[:-1], series[1:])
        is_change = jumps * _compare_units(variable, *means) > 0
        is_change &= np.maximum(*means) >= _MIN_HIGHER_MEANS[variable]
        (changes,) = is_change[: len(hours) - min_later_count].nonzero()
        if len(changes):
            values[variable, : hours[changes[-1]] + 1], has_change = np.nan, True
    return has_change


def _compare_units(
    variable: int, earlier: NDArray[np.float64], later: NDArray[np.float64]
) -> NDArray[np.float64]:
    """Return 1 where `later` resembles the conversion of `earlier`, -1 for the reverse, or 0."""
    slope, offset = _THRESHOLDS[variable]
    lower, higher = np.minimum(earlier, later), np.maximum(earlier, later)
    is_converted = higher > np.maximum(slope * lower + offset, lower + _MIN_JUMPS[variable])
    return np.asarray(np.sign(later - earlier) * is_converted)
