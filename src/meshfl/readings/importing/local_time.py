"""Converts wall-clock times to instants across clock changes."""

from datetime import UTC, datetime
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from meshfl.readings.files import group_indexes
from meshfl.readings.importing.records import Clock, RawSeries
from meshfl.readings.series import DAY_SECONDS
from meshfl.readings.time_zones import load_zone


class Localized(NamedTuple):
    timestamps: NDArray[np.int64]
    # The time does not exist, because the clock went forward.
    is_skipped: NDArray[np.bool_]
    # The time exists twice, because the clock went back.
    is_ambiguous: NDArray[np.bool_]


class Localizer:
    def __init__(self, time_zone: str) -> None:
        self._zone = load_zone(time_zone)
        self._offsets: dict[int, tuple[int, int]] = {}

    def localize_series(self, series: RawSeries) -> Localized:
        """Return Unix seconds. File order tells the two occurrences of a repeated hour apart."""
        is_local = series.clocks != Clock.UTC
        if not is_local.any():
            return Localized(series.seconds.copy(), is_local, is_local.copy())
        offsets = np.zeros((len(is_local), 2), np.int64)
        offsets[is_local] = self._find_offsets(series.seconds[is_local])
        before, after = offsets.T
        is_second = series.clocks == Clock.LOCAL_REPEATED
        if not is_second.any():
            is_second = _find_second_occurrences(series, np.flatnonzero(before > after))
        timestamps = series.seconds - np.where(is_second, after, before)
        return Localized(timestamps, before < after, before > after)

    def localize_midnights(self, days: NDArray[np.int64]) -> NDArray[np.int64]:
        """Return the Unix seconds at which the local `days` since 1970 start."""
        midnights = days * DAY_SECONDS
        return np.asarray(midnights - self._look_up_offsets(midnights)[:, 0])

    def _find_offsets(self, seconds: NDArray[np.int64]) -> NDArray[np.int64]:
        """Return the offsets by [reading, fold]. Only days with a change are searched by time."""
        days, indexes = np.unique(seconds // DAY_SECONDS, return_inverse=True)
        at_start = self._look_up_offsets(days * DAY_SECONDS)
        at_end = self._look_up_offsets((days + 1) * DAY_SECONDS)
        offsets = at_start[indexes]
        rows = np.flatnonzero((at_start[:, 0] != at_end[:, 1])[indexes])
        offsets[rows] = self._look_up_offsets(seconds[rows])
        return offsets

    def _look_up_offsets(self, seconds: NDArray[np.int64]) -> NDArray[np.int64]:
        wall_times = seconds.tolist()
        for wall_time in set(wall_times).difference(self._offsets):
            local = datetime.fromtimestamp(wall_time, UTC).replace(tzinfo=self._zone)
            first, second = (int(local.replace(fold=fold).timestamp()) for fold in (0, 1))
            self._offsets[wall_time] = (wall_time - first, wall_time - second)
        return np.array([self._offsets[time] for time in wall_times], np.int64).reshape(-1, 2)


def _find_second_occurrences(series: RawSeries, rows: NDArray[np.intp]) -> NDArray[np.bool_]:
    is_second = np.zeros(len(series.seconds), np.bool_)
    if len(rows) and series.is_newest_first:
        rows = rows[::-1]
    for _, indexes in group_indexes(series.seconds[rows] // DAY_SECONDS):
        hour = rows[indexes]
        is_second[hour] = _split_repeated_hour(series.seconds[hour], series.values[hour])
    return is_second


def _split_repeated_hour(
    seconds: NDArray[np.int64], values: NDArray[np.float64]
) -> NDArray[np.bool_]:
    """Return which rows of one repeated hour, given in file order, are in its second occurrence."""
    is_second, is_single = np.zeros((2, len(seconds)), np.bool_)
    for _, (first, *others) in group_indexes(seconds):
        # Rows before the last that repeat the first value are duplicates of the first occurrence.
        is_second[others] = values[others] != values[first]
        is_second[others[-1:]] = True
        is_single[first] = not others
    # A time that appears once is in the second occurrence if the clock went back before its row.
    is_restart = is_second | (np.diff(seconds, prepend=seconds[0]) < 0)
    return np.asarray(is_second | (is_single & np.logical_or.accumulate(is_restart)))
