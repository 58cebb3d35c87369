"""Fills the gaps of a meter that reports less often than hourly, whose readings are not repeated.

Without adjacent readings, no analog has a load at most leads. The filled history is smoother than
the load, so the forecast's interval gets back the noise that the interpolation lacks.
"""

import numpy as np
from numpy.typing import NDArray

from meshfl.learning.analog.network import LOWER, MEDIAN, UPPER
from meshfl.learning.analog.windows import Indexes, Windows
from meshfl.learning.arrays import Floats, count_steps

# A history is sparse if under this share of its readings directly follow another.
_MAX_PAIR_SHARE = 0.1
_MAX_INTERPOLATED_DAYS = 0.25
# A time of day is unobserved with at most this share of the readings of the best observed one.
_MAX_UNOBSERVED_SHARE = 0.2
# For normal noise, the 90% quantile over the mean magnitude of a sum of four values.
_NOISE_FACTOR = 0.8
# Changes are clipped at this multiple of this quantile, which 1% of normal ones exceed.
_CLIP_FACTOR, _CLIP_LEVEL = 2, 0.8
# A spike exceeds both adjacent readings, and this quantile of all, by this factor.
_USUAL_PEAK_LEVEL, _MIN_SPIKE_RATIO = 0.95, 3


def find_sparse_rows(loads: Floats) -> Indexes:
    is_reading = loads == loads
    pair_counts = count_steps(is_reading[:, 1:] & is_reading[:, :-1])
    return np.flatnonzero(pair_counts < _MAX_PAIR_SHARE * count_steps(is_reading))


def interpolate_sparse_rows(windows: Windows) -> Floats:
    """Edit the loads. Return [row] in kW: the 90% quantile of the noise, or 0 for a dense row."""
    past, day_steps = windows.loads[:, : windows.origin_column + 1], windows.day_steps
    noise_kw = np.zeros(len(past), np.float32)
    for row in find_sparse_rows(past):
        (columns,) = (past[row] == past[row]).nonzero()
        targets = _find_short_gaps(columns, day_steps)
        # Interpolation would turn a lone spike into an event of hours.
        knots = columns[~_find_spikes(past[row, columns])]
        past[row, targets] = np.interp(targets, knots, past[row, knots])
        # The change between two readings, minus that of the previous day, has no daily profile.
        later = columns[columns >= day_steps]
        changes = np.diff(past[row, later] - past[row, later - day_steps])
        if np.isfinite(changes).any():
            limit = _CLIP_FACTOR * np.nanquantile(np.abs(changes), _CLIP_LEVEL)
            noise_kw[row] = _NOISE_FACTOR * np.nanmean(np.minimum(np.abs(changes), limit))
            if abs(changes[-1]) > limit:
                change_kw = _measure_new_deviation(past[row], knots[-2:], day_steps)
                if abs(change_kw) > limit:
                    _flatten_last_gap(past[row], knots[-2:], targets, change_kw)
    return noise_kw


def interpolate_unobserved_slots(windows: Windows) -> None:
    """Edit the loads at the times of day that rarely have a reading, as with a 20-minute meter."""
    past, day_steps = windows.loads[:, : windows.origin_column + 1], windows.day_steps
    counts = (past == past).reshape(len(past), -1, day_steps).sum(1)
    is_unobserved = counts <= _MAX_UNOBSERVED_SHARE * counts.max(1, keepdims=True)
    for row in np.flatnonzero(is_unobserved.any(1) & counts.any(1)):
        (columns,) = (past[row] == past[row]).nonzero()
        targets = _find_short_gaps(columns, day_steps)
        targets = targets[is_unobserved[row, targets % day_steps]]
        knots = columns[~_find_spikes(past[row, columns])]
        past[row, targets] = np.interp(targets, knots, past[row, knots])


def _measure_new_deviation(loads: Floats, knots: Indexes, day_steps: int) -> float:
    """Return the part of the second knot's deviation from the usual load that the first lacks.

    A return toward the usual load gives 0, since all earlier days confirm it.
    """
    earlier_kw, newest_kw = (
        loads[knot] - np.nanmedian(loads[knot::-day_steps]) for knot in knots.tolist()
    )
    return float(newest_kw - np.median([0, earlier_kw, newest_kw]))


def _flatten_last_gap(loads: Floats, knots: Indexes, targets: Indexes, change_kw: float) -> None:
    """Interpolate between the last two `knots` as if the newest reading lacked `change_kw`.

    No later reading confirms that change, and a ramp toward it would pass for hours of evidence.
    """
    earlier_kw, newest_kw = loads[knots]
    end_kw = np.median([earlier_kw, newest_kw - change_kw, newest_kw])
    targets = targets[targets > knots[0]]
    loads[targets] = np.interp(targets, knots, [earlier_kw, end_kw])


def repeat_sparse_readings(loads: Floats, day_steps: int) -> Floats:
    """Return a copy in which each reading of a sparse row, with its noise, fills the next gap."""
    repeated = loads.copy()
    for row in find_sparse_rows(loads):
        (columns,) = (loads[row] == loads[row]).nonzero()
        targets = _find_short_gaps(columns, day_steps)
        repeated[row, targets] = loads[row, columns[columns.searchsorted(targets) - 1]]
    return repeated


def _find_short_gaps(columns: Indexes, day_steps: int) -> Indexes:
    """Return the columns between consecutive readings that are close enough to be joined."""
    distances = np.diff(columns)
    is_short = (distances <= _MAX_INTERPOLATED_DAYS * day_steps).repeat(distances)
    is_short[columns[:-1] - columns[0]] = False
    return np.asarray(columns[0] + np.flatnonzero(is_short))


def _find_spikes(readings: Floats) -> NDArray[np.bool_]:
    magnitudes = np.abs(readings)
    # The first and the last reading can belong to a step.
    padded = np.pad(magnitudes, 1, constant_values=np.inf)
    references = np.maximum(padded[:-2], padded[2:]).clip(
        np.quantile(magnitudes, _USUAL_PEAK_LEVEL)
    )
    return np.asarray(magnitudes / _MIN_SPIKE_RATIO > references)


def widen_intervals(loads: Floats, noise_kw: Floats) -> None:
    """Edit `loads`, [output, row, lead] in kW."""
    for row in np.flatnonzero(noise_kw):
        median = loads[MEDIAN, row]
        for output, sign in (LOWER, -1), (UPPER, 1):
            loads[output, row] = median + sign * np.hypot(
                loads[output, row] - median, noise_kw[row]
            )
