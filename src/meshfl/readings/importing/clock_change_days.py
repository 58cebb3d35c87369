"""Places the numbered intervals, or the time columns, of a day of 23 or 25 hours.

Their labels follow either the wall clock, or the time that has elapsed since midnight.
"""

from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from meshfl.errors import InputError
from meshfl.readings.importing.local_time import Localized, Localizer
from meshfl.readings.importing.options import IntervalLabel
from meshfl.readings.importing.records import Clock, RawSeries, SeriesKey
from meshfl.readings.series import DAY_SECONDS


class _Day(NamedTuple):
    """The rows of one series on a day whose length is not 24 hours."""

    # Days since 1970.
    number: int
    start_timestamp: int
    length_seconds: int
    rows: NDArray[np.intp]
    # The start of each row's interval, in labeled seconds since midnight.
    offsets: NDArray[np.int64]


class ClockChangeDays:
    """Decides each such day by its own cells, or else by the other series of its file."""

    def __init__(self, localizer: Localizer, counts_elapsed_time: bool | None) -> None:
        self._localizer = localizer
        self._counts_elapsed_time = counts_elapsed_time
        # By file and day: the conclusions of the series that allow only one.
        self._conclusions: dict[tuple[str, int], set[bool]] = defaultdict(set)

    def remove_padding(self, key: SeriesKey, series: RawSeries) -> RawSeries:
        """Drop the cells of a 25th hour that have no load, on the days without that hour."""
        is_padding = (series.clocks == Clock.LOCAL_OVERFLOW) & (np.nan_to_num(series.values) == 0)
        if not is_padding.any():
            return series
        for day in self._iterate_days(key, series):
            is_padding[day.rows[day.offsets < day.length_seconds]] = False
        return series.select_rows(~is_padding)

    def record_evidence(self, key: SeriesKey, series: RawSeries) -> None:
        """Call this for every series before the first `place_elapsed_intervals`."""
        for day in self._iterate_days(key, series):
            if (is_elapsed := self._conclude_from_loads(series, day)) is not None:
                self._conclusions[key.source, day.number].add(is_elapsed)

    def place_elapsed_intervals(
        self, key: SeriesKey, series: RawSeries, localized: Localized
    ) -> bool:
        """Correct the starts in `localized` on days that count elapsed time; return if any do."""
        days = [d for d in self._iterate_days(key, series) if self._is_elapsed(key, series, d)]
        for day in days:
            localized.timestamps[day.rows] = day.start_timestamp + day.offsets
            localized.is_skipped[day.rows] = day.offsets >= day.length_seconds
            localized.is_ambiguous[day.rows] = False
        return bool(days)

    def _iterate_days(self, key: SeriesKey, series: RawSeries) -> Iterator[_Day]:
        if not (key.counts_from_midnight and key.interval_seconds and series.clocks.any()):
            return
        starts = series.seconds - key.interval_seconds * (key.label == IntervalLabel.END)
        row_days = starts // DAY_SECONDS - (series.clocks == Clock.LOCAL_OVERFLOW)
        days = np.unique(row_days)
        midnights = self._localizer.localize_midnights(days)
        lengths = self._localizer.localize_midnights(days + 1) - midnights
        for index in np.flatnonzero(lengths != DAY_SECONDS):
            rows = np.flatnonzero(row_days == days[index])
            offsets = starts[rows] - days[index] * DAY_SECONDS
            yield _Day(int(days[index]), int(midnights[index]), int(lengths[index]), rows, offsets)

    def _conclude_from_loads(self, series: RawSeries, day: _Day) -> bool | None:
        """Return whether `day` counts elapsed time, or None if its loads fit both conventions."""
        is_beyond = day.offsets >= min(day.length_seconds, DAY_SECONDS)
        if day.length_seconds > DAY_SECONDS:
            if is_beyond.any():
                return True
            return False if len(np.unique(day.offsets)) < len(day.offsets) else None
        has_load = np.nan_to_num(series.values[day.rows]) != 0
        if has_load[is_beyond].any():
            return False
        # With a zero at its end, the day may also be one of a clock that does not change.
        has_padding = np.isfinite(series.values[day.rows][is_beyond]).any()
        return (
            True if has_load[self._localize_day(day).is_skipped].any() and not has_padding else None
        )

    def _conclude_from_cells(self, key: SeriesKey, series: RawSeries, day: _Day) -> bool | None:
        """Like `_conclude_from_loads`, from the weaker evidence of which cells are present."""
        ends = day.offsets + (key.interval_seconds or 0)
        if day.length_seconds > DAY_SECONDS:
            return False if ends.max() == DAY_SECONDS else None
        has_value = np.isfinite(series.values[day.rows])
        fills_skipped_hour = bool(has_value[self._localize_day(day).is_skipped].any())
        expected_end = day.length_seconds if fills_skipped_hour else DAY_SECONDS
        return fills_skipped_hour if ends[has_value].max(initial=0) == expected_end else None

    def _is_elapsed(self, key: SeriesKey, series: RawSeries, day: _Day) -> bool:
        others = self._conclusions[key.source, day.number]
        own = self._conclude_from_loads(series, day)
        if {own, self._counts_elapsed_time} == {True, False}:
            raise InputError(
                f"{key.source}: on {np.datetime64(day.number, 'D')}, the cells of meter "
                f"{key.device_id!r} contradict --{'clock' if own else 'elapsed'}-intervals; omit "
                "that flag, or put the values of that day in the order of time"
            )
        for conclusion in (
            own,
            self._counts_elapsed_time,
            min(others) if len(others) == 1 else None,
            self._conclude_from_cells(key, series, day),
        ):
            if conclusion is not None:
                return conclusion
        is_moved = self._localize_day(day).timestamps != day.start_timestamp + day.offsets
        if key.has_numbered_intervals and np.nan_to_num(series.values[day.rows][is_moved]).any():
            raise InputError(
                f"{key.source}: the clock changes on {np.datetime64(day.number, 'D')}, and the "
                f"intervals of meter {key.device_id!r} fit two numberings; pass "
                "--elapsed-intervals if they count from midnight, --clock-intervals if they "
                "follow the clock, or --clock-zone if the file's clock does not change"
            )
        return False

    def _localize_day(self, day: _Day) -> Localized:
        """Return the starts of the rows of `day` if their labels follow the wall clock."""
        seconds = day.number * DAY_SECONDS + day.offsets
        clocks = np.full(len(seconds), Clock.LOCAL, np.int8)
        return self._localizer.localize_series(RawSeries(seconds, clocks, np.zeros(len(seconds))))
