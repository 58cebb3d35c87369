"""Finds the tables whose values may be solar export, whatever the words of their titles.

For example, the title "Rückfluss" may name a direction or a site. Only values that are 0 in every
night make that worth a flag. The result only refuses a table, and never changes a load.
"""

import numpy as np
from numpy.typing import NDArray

from meshfl.readings.importing.records import Clock, RawSeries
from meshfl.readings.series import DAY_SECONDS

_HOUR_COUNT, _HOUR_SECONDS = 24, 3600
# A summer's night and a winter's day both last this long up to about 55 degrees of latitude.
_MIN_PERIOD_HOURS = 6
# An hour is idle below this share of the highest one, which allows for an inverter's standby load.
_MAX_IDLE_SHARE = 0.01


class HourlySums:
    """The positive and the negative values of a table, by hour of the day on its clock."""

    def __init__(self) -> None:
        self._sums: NDArray[np.float64] = np.zeros((2, _HOUR_COUNT))
        self._extreme_seconds: list[int] = []
        self._has_local_clock = False

    def add_rows(self, series: RawSeries) -> None:
        hours = series.seconds // _HOUR_SECONDS % _HOUR_COUNT
        hours = np.broadcast_to(hours, series.values.shape).ravel()
        for sums, clip_values in zip(self._sums, (np.fmax, np.fmin), strict=True):
            sums += np.bincount(hours, clip_values(series.values, 0).ravel(), _HOUR_COUNT)
        self._extreme_seconds += [int(series.seconds.min()), int(series.seconds.max())]
        self._has_local_clock |= bool((series.clocks != Clock.UTC).any())

    def has_idle_nights(self) -> bool:
        """Return whether the values are positive by day, and 0 or absent in every night."""
        if np.ptp(self._extreme_seconds or [0]) < DAY_SECONDS - _HOUR_SECONDS:
            return False
        is_positive, is_negative = np.abs(self._sums) > _MAX_IDLE_SHARE * self._sums.max()
        # In UTC, a night can lie at any hour.
        if is_negative.any() or (self._has_local_clock and is_positive[0]):
            return False
        idle_counts = np.convolve(np.tile(~is_positive, 2), np.ones(_MIN_PERIOD_HOURS), "valid")
        return bool(min(idle_counts.max(), is_positive.sum()) >= _MIN_PERIOD_HOURS)
