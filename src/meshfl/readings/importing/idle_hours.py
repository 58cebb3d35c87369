"""Finds the tables whose values may be solar export, whatever the words of their titles.

For example, the title "Rückfluss" may name a direction or a site. Only values that are 0 in every
night make that worth a flag. The result only refuses a table, and never changes a load.
"""

from zoneinfo import ZoneInfo

import numpy as np
from numpy.typing import NDArray

from meshfl.readings.importing.records import Clock, RawSeries
from meshfl.readings.series import DAY_SECONDS
from meshfl.readings.time_zones import get_offset_seconds

_HOUR_COUNT, _HOUR_SECONDS = 24, 3600
# A summer's night and a winter's day both last this long up to about 55 degrees of latitude.
_MIN_PERIOD_HOURS = 6
# The local hours that are dark, and light, in every season there.
_NIGHT_HOURS, _NOON_HOUR = [23, 0, 1, 2], 12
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

    def has_idle_nights(self, zone: ZoneInfo) -> bool:
        """Return whether the values are positive at noon, and 0 or absent at night in `zone`."""
        if np.ptp(self._extreme_seconds or [0]) < DAY_SECONDS - _HOUR_SECONDS:
            return False
        sums = self._sums
        if not self._has_local_clock:
            offset_seconds = get_offset_seconds(zone, self._extreme_seconds[0])
            sums = np.roll(sums, offset_seconds // _HOUR_SECONDS, axis=1)
        is_positive, is_negative = np.abs(sums) > _MAX_IDLE_SHARE * sums.max()
        if is_negative.any() or is_positive[_NIGHT_HOURS].any() or not is_positive[_NOON_HOUR]:
            return False
        idle_counts = np.convolve(np.tile(~is_positive, 2), np.ones(_MIN_PERIOD_HOURS), "valid")
        return bool(min(idle_counts.max(), is_positive.sum()) >= _MIN_PERIOD_HOURS)
