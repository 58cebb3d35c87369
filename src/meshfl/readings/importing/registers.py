"""Register totals: the running count of energy that a meter displays."""

import numpy as np
from numpy.typing import NDArray

from meshfl.errors import InputError
from meshfl.readings.importing.records import Meter, RawReadings
from meshfl.readings.series import DAY_SECONDS, measure_interval
from meshfl.readings.time_zones import format_timestamp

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
# Over this many days, load returns to its level, whereas a net register keeps at least this share
# of the distance that it moved.
_MIN_DRIFT_DAYS = 3
_MIN_DRIFT_SHARE = 0.25
# A reset is one fall, so a register is net if this many falls directly follow another.
_MIN_REPEATED_FALLS = 3
# A net register was reset if it falls by this many times the 90% quantile of those falls.
_MIN_RESET_FALLS = 10
# A change may be a jump, as at a meter swap, if its load exceeds this many times every other load.
# A register has at most this many jumps, or this share of its changes.
_MIN_JUMP_RATIO = 10
_MAX_JUMP_COUNT = 3
_MAX_JUMP_SHARE = 0.001
# Energy over a longer gap than this, or than the meter's interval, has no known time.
_MAX_SPAN_SECONDS = 3600


def resembles_register(seconds: NDArray[np.int64], kilo_values: NDArray[np.float64]) -> bool:
    """Return whether a series, in any order, accumulates with or without its zeros."""
    rows = np.flatnonzero(np.isfinite(kilo_values))
    rows = rows[seconds[rows].argsort(kind="stable")]
    nonzero_rows = rows[kilo_values[rows] != 0]
    has_placeholders = _MIN_RISE_COUNT < len(nonzero_rows) < len(rows)
    return _is_accumulating(seconds[rows], kilo_values[rows]) or (
        has_placeholders and _is_accumulating(seconds[nonzero_rows], kilo_values[nonzero_rows])
    )


def _is_accumulating(seconds: NDArray[np.int64], values: NDArray[np.float64]) -> bool:
    changes = np.diff(values)
    rises, fall_count = changes[changes > 0], int((changes < 0).sum())
    if not len(rises) or len(rises) < _MIN_RISES_PER_FALL * fall_count:
        return len(rises) >= _MIN_RISE_COUNT and (
            _resembles_net_register(values, changes) or _has_drift(seconds, changes)
        )
    is_high = np.median(values) > _MIN_REGISTER_LEVEL * max(1.0, float(np.median(rises)))
    # Load has a daily cycle, so it falls at least once a day.
    spans_days = np.ptp(seconds) > (fall_count + 1) * DAY_SECONDS
    # Equal rises within a day may be interpolated load.
    is_uneven = not np.allclose(rises, rises[0])
    if len(rises) >= _MIN_RISE_COUNT and (spans_days or is_uneven):
        return True
    return bool(is_high and len(rises) > 1)


def _resembles_net_register(values: NDArray[np.float64], changes: NDArray[np.float64]) -> bool:
    mean_change = np.abs(changes[changes != 0]).mean()
    return bool(
        np.median(np.abs(values)) > max(_MIN_NET_LEVEL_CHANGES * mean_change, _MIN_REGISTER_LEVEL)
        and np.ptp(values) > _MIN_NET_RANGE_CHANGES * mean_change
    )


def _has_drift(seconds: NDArray[np.int64], changes: NDArray[np.float64]) -> bool:
    """Return whether the level moves one way, both by the size and by the number of `changes`."""
    shares = [weights.sum() / np.abs(weights).sum() for weights in (changes, np.sign(changes))]
    is_long = np.ptp(seconds) >= _MIN_DRIFT_DAYS * DAY_SECONDS
    return bool(is_long and np.abs(shares).min() > _MIN_DRIFT_SHARE)


def _find_discontinuities(values: NDArray[np.float64]) -> NDArray[np.bool_]:
    """Return which changes of `values` are resets, or lead into or out of a faulty reading."""
    # A net register below zero is reset upward.
    values = -values if (values < 0).sum() > (values > 0).sum() else values
    changes = np.diff(values)
    touches_zero = (values[:-1] == 0) | (values[1:] == 0)
    is_fall = (changes < 0) & ~touches_zero
    repeated_falls = -changes[1:][is_fall[1:] & is_fall[:-1]]
    is_net = len(repeated_falls) >= _MIN_REPEATED_FALLS
    max_fall = _MIN_RESET_FALLS * float(np.quantile(repeated_falls, 0.9)) if is_net else 0
    is_reset = changes < -max_fall
    # Each level of the register is entered by the change `first` and left by the change `last`.
    moves = np.flatnonzero(changes)
    first, last = moves[:-1], moves[1:]
    before, level, after = values[first], values[last], values[last + 1]
    # After a faulty reading the register returns to its course. That is no load.
    is_return = 2 * np.abs(after - before) < np.abs(after - level) if is_net else after >= before
    is_dropout = is_reset[first] | ((level == 0) & (before * after > 0))
    is_excursion = is_return & (is_dropout | (is_reset[last] & (after != 0)))
    is_discontinuity = is_reset.copy()
    for start, stop in zip(first[is_excursion], last[is_excursion] + 1, strict=True):
        is_discontinuity[start:stop] = True
    # A placeholder at the start of the file has no earlier level to return to.
    if largest := np.abs(changes[~(is_discontinuity | touches_zero)]).max(initial=0):
        is_discontinuity |= touches_zero & (np.abs(changes) > _MIN_RESET_FALLS * largest)
    return is_discontinuity


def _refuse_possible_jumps(device_id: str, sizes: Meter) -> None:
    """A meter swap and a pulse of load give equal totals, so only the user can tell them apart."""
    rows = np.argsort(-sizes.loads)[: np.count_nonzero(sizes.loads)]
    max_count = min(max(_MAX_JUMP_COUNT, int(_MAX_JUMP_SHARE * len(sizes.loads))), len(rows) // 2)
    largest = sizes.loads[rows[: max_count + 1]]
    if len(steps := np.flatnonzero(largest[:-1] > _MIN_JUMP_RATIO * largest[1:])):
        raise InputError(
            f"the register of meter {device_id!r} implies {largest[0]:g} kW at "
            f"{format_timestamp(sizes.timestamps[rows[0]])}, but otherwise at most "
            f"{largest[steps[-1] + 1]:g} kW, which is a real peak or a meter swap; pass "
            "--max-load-kw with the highest possible load, above which a change is a gap"
        )


def convert_totals(
    device_id: str, totals: Meter, max_load_kw: float | None, readings: RawReadings
) -> Meter:
    """Return the mean kW from each of the sorted, distinct `totals` in kWh until the next one."""
    timestamps, values = totals
    spans, changes = np.diff(timestamps), np.diff(values)
    is_reset = _find_discontinuities(values)
    is_gap = spans > max(_MAX_SPAN_SECONDS, 1.5 * (measure_interval(timestamps) or 0))
    readings.counts["intervals in which a register was reset, left as gaps"] += int(is_reset.sum())
    readings.counts["increases of a register over a gap, left as gaps"] += int(is_gap.sum())
    loads = changes * 3600 / spans
    sizes = np.where(is_reset | is_gap, 0, np.abs(loads))
    if max_load_kw is None:
        _refuse_possible_jumps(device_id, Meter(timestamps[:-1], sizes))
    is_jump = sizes > (max_load_kw or np.inf)
    finding = "intervals in which a register jumped, left as gaps (--max-load-kw)"
    readings.counts[finding] += int(is_jump.sum())
    is_kept = ~(is_reset | is_gap | is_jump)
    return Meter(timestamps[:-1][is_kept], loads[is_kept])
