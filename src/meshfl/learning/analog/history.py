"""The history in the network's units, in which no faulty reading can be very large.

A compressed load is asinh(load / scale): linear below the device's scale, and logarithmic above.
"""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from meshfl.learning.analog.reductions import (
    compute_mean,
    compute_median,
    compute_quantiles,
    fill_missing,
)
from meshfl.learning.analog.windows import Indexes, Windows
from meshfl.learning.arrays import Floats, Scalar
from meshfl.learning.window import MIN_SCALE_KW

# Loads are clipped to this multiple of the scale, which keeps all later products finite.
MAX_SCALED_LOAD = np.float32(1e6)
# About the rounding error of a reading.
_MIN_UNIT = np.float32(0.003)
_MIN_PERIOD_STEPS = 16


@dataclass(frozen=True, slots=True, eq=False)
class History:
    windows: Windows
    # [row, column] as in `windows`, and NaN after the origin: load / scale, and its asinh.
    scaled_loads: Floats
    loads: Floats
    # [row]: the median magnitude in kW of the loads that are not 0. It is negative for a device
    # that only exports, which thus looks like one that only imports.
    scales: Floats
    # [row]: the usual change of the compressed load per step.
    units: Floats
    # [row, 1]: the newest compressed load, and the number of gaps after it.
    newest: Floats
    gap_steps: Indexes

    @property
    def past_loads(self) -> Floats:
        return self.loads[:, : self.windows.origin_column + 1]

    @property
    def spans(self) -> tuple[int, int, int, int, int]:
        """The numbers of newest steps over which loads are compared. The last is a day or more."""
        period = max(self.windows.day_steps, _MIN_PERIOD_STEPS)
        return 1, 2, 4, max(period // 5, 8), period

    def encode_difference(self, values: Floats) -> Floats:
        """Convert differences of compressed loads, [row, ...], to features near 0."""
        return np.arcsinh(self._divide_units(values))

    def encode_magnitude(self, values: Floats) -> Floats:
        """The same for absolute differences, with a finer resolution near 0."""
        return np.asarray(np.log(self._divide_units(values) + 0.05))

    def _divide_units(self, values: Floats) -> Floats:
        return np.divide(values, self.units.reshape(-1, *[1] * (values.ndim - 1)))


def compress_history(windows: Windows) -> History:
    column_count = windows.origin_column + 1
    readings = windows.loads[:, :column_count]
    scales = np.fmax(compute_median(_drop_zeros(np.abs(readings))), np.float32(MIN_SCALE_KW))
    scales *= np.where(np.fmax.reduce(readings, 1) > 0, 1, -1)
    scaled_loads = np.full(windows.loads.shape, np.nan, np.float32)
    scaled_loads[:, :column_count] = clip_scaled_loads(np.divide(readings, scales[:, None]))
    loads = np.arcsinh(scaled_loads)
    past = loads[:, :column_count]
    changes = _measure_changes(past)
    limits = compute_quantiles(_drop_zeros(changes.copy()), [0.85])[0, :, None]
    units = fill_missing(compute_mean(np.minimum(changes, limits))) + _MIN_UNIT
    gap_steps = np.argmax((past == past)[:, ::-1], axis=1, keepdims=True)
    newest = fill_missing(np.take_along_axis(past, column_count - 1 - gap_steps, 1))
    return History(windows, scaled_loads, loads, scales, units, newest, gap_steps)


def _measure_changes(loads: Floats) -> Floats:
    """Return the magnitudes of the changes per step, or across the gaps of a row that has none."""
    changes: Floats = np.abs(loads[:, 1:] - loads[:, :-1])
    for row in np.flatnonzero(np.isnan(changes).all(1)):
        readings = loads[row, ~np.isnan(loads[row])]
        changes[row, : len(readings[1:])] = np.abs(np.diff(readings))
    return changes


def clip_scaled_loads(scaled_loads: Floats) -> Floats:
    return scaled_loads.clip(-MAX_SCALED_LOAD, MAX_SCALED_LOAD)


def take_columns(values: NDArray[Scalar], columns: Indexes) -> NDArray[Scalar]:
    """Return values[row, columns[row, ...]] of a contiguous array."""
    starts = np.arange(0, values.size, values.shape[1]).reshape(-1, *[1] * (columns.ndim - 1))
    # For valid indexes, this mode takes 0.6 of the time of the default one.
    return values.take(starts + columns, mode="wrap")


def _drop_zeros(magnitudes: Floats) -> Floats:
    """Replace zeros with NaN, in place. A mask is slower, since it mispredicts branches."""
    magnitudes *= magnitudes / magnitudes
    return magnitudes
