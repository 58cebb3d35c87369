"""Register totals: the running count of energy that a meter displays."""

import numpy as np
from numpy.typing import NDArray

from meshfl.readings.importing.records import Meter, RawReadings
from meshfl.readings.series import DAY_SECONDS, measure_interval

# Load falls about as often as it rises. A register falls only at a reset, which may be daily.
_MIN_RISES_PER_FALL = 8
# Below this many rises, load can increase throughout by chance.
_MIN_RISE_COUNT = 12
# A short series is suspect if its level, in kWh and in typical rises, exceeds this.
_MIN_REGISTER_LEVEL = 100
# A net register also falls, during export. Its level exceeds this many mean changes, which load
# reaches only if it is nearly constant, and its range this many, which noise does not reach.
_MIN_NET_LEVEL_CHANGES = 500
_MIN_NET_RANGE_CHANGES = 10
# A reset is one fall, so a register is net if this many falls directly follow another.
_MIN_REPEATED_FALLS = 3
# A net register was reset if it falls by this many times the 90% quantile of those falls.
_MIN_RESET_FALLS = 10
# Energy over a longer gap than this, or than the meter's interval, has no known time.
_MAX_SPAN_SECONDS = 3600


def resembles_register(
    seconds: NDArray[np.int64], kilo_values: NDArray[np.float64], is_named_register: bool
) -> bool:
    """Return whether a series, in any order, accumulates as a register does."""
    rows = np.flatnonzero(np.isfinite(kilo_values))
    rows = rows[seconds[rows].argsort(kind="stable")]
    values = kilo_values[rows]
    changes = np.diff(values)
    rises, fall_count = changes[changes > 0], int((changes < 0).sum())
    if not len(rises) or len(rises) < _MIN_RISES_PER_FALL * fall_count:
        return len(rises) >= _MIN_RISE_COUNT and _resembles_net_register(values, changes)
    is_high = np.median(values) > _MIN_REGISTER_LEVEL * max(1.0, float(np.median(rises)))
    # Load has a daily cycle, so it falls at least once a day.
    spans_days = np.ptp(seconds[rows]) > (fall_count + 1) * DAY_SECONDS
    # Equal rises within a day may be interpolated load.
    is_uneven = not np.allclose(rises, rises[0])
    if len(rises) >= _MIN_RISE_COUNT and (spans_days or is_uneven):
        return True
    return bool(is_named_register or (is_high and len(rises) > 1))


def _resembles_net_register(values: NDArray[np.float64], changes: NDArray[np.float64]) -> bool:
    mean_change = np.abs(changes[changes != 0]).mean()
    return bool(
        np.median(np.abs(values)) > max(_MIN_NET_LEVEL_CHANGES * mean_change, _MIN_REGISTER_LEVEL)
        and np.ptp(values) > _MIN_NET_RANGE_CHANGES * mean_change
    )


def _find_resets(changes: NDArray[np.float64]) -> NDArray[np.bool_]:
    repeated_falls = -changes[1:][(changes[1:] < 0) & (changes[:-1] < 0)]
    if len(repeated_falls) < _MIN_REPEATED_FALLS:
        return changes < 0
    return changes < -_MIN_RESET_FALLS * float(np.quantile(repeated_falls, 0.9))


def convert_totals(totals: Meter, readings: RawReadings) -> Meter:
    """Return the mean kW from each of the sorted, distinct `totals` in kWh until the next one."""
    timestamps, values = totals
    spans, changes = np.diff(timestamps), np.diff(values)
    is_reset = _find_resets(changes)
    # After a dropout, such as one zero, the register returns to its old level. That is no load.
    levels = np.flatnonzero(changes)
    is_return = is_reset[levels[:-1]] & (values[levels[1:] + 1] >= values[levels[:-1]])
    is_reset[levels[1:][is_return]] = True
    for first, last in zip(levels[:-1][is_return], levels[1:][is_return], strict=True):
        is_reset[first:last] = True
    is_gap = spans > max(_MAX_SPAN_SECONDS, 1.5 * (measure_interval(timestamps) or 0))
    readings.counts["intervals in which a register was reset, left as gaps"] += int(is_reset.sum())
    is_kept = ~(is_reset | is_gap)
    return Meter(timestamps[:-1][is_kept], (changes * 3600 / spans)[is_kept])
