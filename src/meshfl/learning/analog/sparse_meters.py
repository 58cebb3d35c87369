"""Fills the gaps of a meter that reports less often than hourly, whose readings are not repeated.

Without adjacent readings, no analog has a load at most leads. The filled history is smoother than
the load, so the forecast's interval gets back the noise that the interpolation lacks.
"""

import numpy as np

from meshfl.learning.analog.network import LOWER, MEDIAN, UPPER
from meshfl.learning.analog.windows import Windows
from meshfl.learning.arrays import Floats, count_steps

# A history is sparse if under this share of its readings directly follow another.
_MAX_PAIR_SHARE = 0.1
_MAX_INTERPOLATED_DAYS = 0.25
# For normal noise, the 90% quantile over the mean magnitude of a sum of four values.
_NOISE_FACTOR = 0.8


def interpolate_sparse_rows(windows: Windows) -> Floats:
    """Edit the loads. Return [row] in kW: the 90% quantile of the noise, or 0 for a dense row."""
    past, day_steps = windows.loads[:, : windows.origin_column + 1], windows.day_steps
    is_reading, noise_kw = past == past, np.zeros(len(past), np.float32)
    pair_counts = count_steps(is_reading[:, 1:] & is_reading[:, :-1])
    for row in np.flatnonzero(pair_counts < _MAX_PAIR_SHARE * count_steps(is_reading)):
        (columns,) = is_reading[row].nonzero()
        distances = np.diff(columns)
        is_short = distances <= _MAX_INTERPOLATED_DAYS * day_steps
        targets = columns[0] + np.flatnonzero(is_short.repeat(distances))
        past[row, targets] = np.interp(targets, columns, past[row, columns])
        # The change between two readings, minus that of the previous day, has no daily profile.
        later = columns[columns >= day_steps]
        changes = np.abs(np.diff(past[row, later] - past[row, later - day_steps]))
        if np.isfinite(changes).any():
            noise_kw[row] = _NOISE_FACTOR * np.nanmean(changes)
    return noise_kw


def widen_intervals(loads: Floats, noise_kw: Floats) -> None:
    """Edit `loads`, [output, row, lead] in kW."""
    for row in np.flatnonzero(noise_kw):
        median = loads[MEDIAN, row]
        for output, sign in (LOWER, -1), (UPPER, 1):
            loads[output, row] = median + sign * np.hypot(
                loads[output, row] - median, noise_kw[row]
            )
