"""Finds the length and the starting instant of each reading's interval."""

import numpy as np
from numpy.typing import NDArray

from meshfl.errors import InputError
from meshfl.readings.importing.local_time import Localized, Localizer
from meshfl.readings.importing.options import ImportOptions, IntervalLabel
from meshfl.readings.importing.records import Clock, RawReadings, RawSeries, SeriesKey
from meshfl.readings.series import DAY_SECONDS, measure_interval

# This many equal distances in a row are a change of the meter's interval, and not gaps.
_MIN_INTERVAL_RUN = 12
# In a short series, a quarter of the distances suffice, but no fewer than this.
_MIN_SHORT_INTERVAL_RUN = 3


class IntervalLocator:
    """Converts time labels to Unix seconds, and checks that they follow the assumed clock."""

    def __init__(self, options: ImportOptions, readings: RawReadings) -> None:
        self._options = options
        self._readings = readings
        self._zone = options.clock_zone or options.time_zone
        self._localizer = Localizer(self._zone or "UTC")
        # Whether some series skips or repeats an hour as the zone does.
        self._follows_clock_changes = False
        # The first series with a repeated hour that appears only once.
        self._single_hour_problem: str | None = None

    def locate_starts(
        self, key: SeriesKey, series: RawSeries, intervals: NDArray[np.int64] | None
    ) -> Localized:
        """Return interval starts, given `intervals` if `series` is labeled by interval ends."""
        if series.clocks.any():
            if self._zone is None:
                raise InputError(
                    f"{key.source}: the timestamps have no offset; pass --time-zone with the zone "
                    "of their clock, such as --time-zone Europe/Lisbon or --time-zone UTC"
                )
            self._readings.add_note(f"Times without an offset are in {self._zone} (--clock-zone).")
        series = self._move_closing_midnights(key, series)
        if intervals is None:
            candidates = [self._localize_starts(key, series)]
        else:
            ends = series._replace(seconds=_round_inclusive_ends(series.seconds, intervals))
            labels = self._localizer.localize_series(ends)
            # An interval that ends at a clock change may be labeled by the old or the new clock.
            candidates = [
                self._localize_starts(key, ends._replace(seconds=ends.seconds - intervals)),
                labels._replace(timestamps=labels.timestamps - intervals),
            ]
        has_load = np.nan_to_num(series.values) != 0
        localized = candidates[0]
        if len(candidates) > 1:
            localized = max(candidates, key=lambda times: _rank_candidate(times, has_load))
        self._record_clock_evidence(key, series, localized, has_load)
        return localized

    def check_clock(self) -> None:
        """After the last series, refuse a clock that ignored every change of the zone's offset."""
        if self._single_hour_problem and not self._follows_clock_changes:
            raise self._build_clock_error(self._single_hour_problem)

    def _move_closing_midnights(self, key: SeriesKey, series: RawSeries) -> RawSeries:
        """Read 00:00 as 24:00 where it follows 23:30 and 23:45 of the same date."""
        steps = np.diff(series.seconds)
        is_closing = (steps[:-1] > 0) & (steps[1:] == steps[:-1] - DAY_SECONDS) & (steps[1:] < 0)
        rows = np.flatnonzero(is_closing) + 2
        rows = rows[series.seconds[rows] % DAY_SECONDS == 0]
        # If 00:15 of that date comes next, the file repeats the day.
        rows = rows[np.append(steps, 0)[rows] != steps[rows - 2]]
        if not len(rows) or self._options.interval_label == IntervalLabel.START:
            return series
        if key.label == IntervalLabel.START:
            raise InputError(
                f"{key.source}: {_format_wall_time(series.seconds[rows[0]])} is the last time of "
                "its date, as if times label interval ends; pass --interval-label end or start"
            )
        seconds = series.seconds.copy()
        seconds[rows] += DAY_SECONDS
        return series._replace(seconds=seconds)

    def _localize_starts(self, key: SeriesKey, series: RawSeries) -> Localized:
        localized = self._localizer.localize_series(series)
        if not (key.counts_from_midnight and key.interval_seconds):
            return localized
        # If the values fill exactly a day of 23 or 25 hours, their labels count elapsed time.
        days = series.seconds // DAY_SECONDS
        for day in np.unique(days[localized.is_skipped | localized.is_ambiguous]):
            start, end = self._localizer.localize_midnights(day)
            rows = np.flatnonzero((days == day) & ~np.isnan(series.values))
            overflow = np.flatnonzero((series.clocks == Clock.LOCAL_OVERFLOW) & (days == day + 1))
            rows = np.append(rows[series.clocks[rows] != Clock.LOCAL_OVERFLOW], overflow)
            elapsed = series.seconds[rows] - day * DAY_SECONDS
            if len(rows) and elapsed.max() + key.interval_seconds == end - start:
                localized.timestamps[rows] = start + elapsed
                localized.is_skipped[rows] = localized.is_ambiguous[rows] = False
                self._follows_clock_changes = True
        return localized

    def _record_clock_evidence(
        self, key: SeriesKey, series: RawSeries, localized: Localized, has_load: NDArray[np.bool_]
    ) -> None:
        if self._options.clock_zone or not series.clocks.any():
            return
        if len(rows := np.flatnonzero(localized.is_skipped & has_load)):
            raise self._build_clock_error(
                f"{key.source} has a reading at {_format_wall_time(series.seconds[rows[0]])}, "
                f"in the hour that {self._zone} skips"
            )
        order = series.seconds.argsort(kind="stable")
        wall_steps, steps = np.diff(series.seconds[order]), np.diff(localized.timestamps[order])
        # Across a spring change, or between the two occurrences of an autumn time.
        is_followed = ((steps < wall_steps) & (steps <= 3600)) | ((wall_steps == 0) & (steps != 0))
        self._follows_clock_changes |= bool(is_followed.any())
        # A row per day has no column for the second occurrence, whatever its clock.
        if localized.is_ambiguous.any() and not key.counts_from_midnight:
            wall_time = _format_wall_time(series.seconds[localized.is_ambiguous][0])
            problem = f"{key.source} has {wall_time} once, but {self._zone} repeats that hour"
            self._single_hour_problem = self._single_hour_problem or problem

    def _build_clock_error(self, problem: str) -> InputError:
        return InputError(
            f"{problem}; pass the zone of the file's clock, such as --clock-zone UTC, or "
            f"--clock-zone {self._zone} to confirm it"
        )


def measure_series_interval(series: RawSeries) -> int | None:
    """Return the interval in seconds. An empty row between two steps does not shorten it."""
    interval = measure_interval(series.seconds)
    has_value = ~np.isnan(series.values)
    if has_value.all():
        return interval
    value_interval = measure_interval(series.seconds[has_value])
    if not (interval and value_interval) or interval == value_interval:
        return interval
    # Rows without a value show a finer interval only if it divides most of the coarser steps.
    fine_seconds = _count_distances(series.seconds, interval) * interval
    coarse_seconds = _count_distances(series.seconds[has_value], value_interval) * value_interval
    is_subdivided = value_interval % interval == 0 and 2 * fine_seconds > coarse_seconds
    return interval if is_subdivided else value_interval


def _count_distances(seconds: NDArray[np.int64], distance: int) -> int:
    return int((np.diff(np.sort(seconds)) == distance).sum())


def apply_interval_changes(
    intervals: NDArray[np.int64], seconds: NDArray[np.int64], is_end: bool
) -> None:
    """Set `intervals` in place from the nearest long run of equal distances, if runs differ."""
    ordered = np.sort(seconds)
    ordered = ordered[np.diff(ordered, prepend=-1) != 0]
    distances = np.diff(ordered)
    starts = np.flatnonzero(np.diff(distances, prepend=0))
    min_run = np.clip(len(distances) // 4, _MIN_SHORT_INTERVAL_RUN, _MIN_INTERVAL_RUN)
    starts = starts[np.diff(starts, append=len(distances)) >= min_run]
    if len(set(distances[starts].tolist())) > 1:
        runs = np.searchsorted(ordered[starts], seconds, "left" if is_end else "right") - 1
        intervals[:] = distances[starts][np.maximum(runs, 0)]


def _round_inclusive_ends(
    seconds: NDArray[np.int64], intervals: NDArray[np.int64]
) -> NDArray[np.int64]:
    """Read the ends 12:14 and 12:14:59 of a quarter hour as 12:15."""
    remainders = -seconds % intervals
    is_inclusive = ((remainders == 1) | (remainders == 60)) & (intervals >= 300)
    return np.where(is_inclusive, seconds + remainders, seconds)


def _rank_candidate(localized: Localized, has_load: NDArray[np.bool_]) -> tuple[int, int]:
    """Prefer fewer loads in a skipped hour, then more distinct instants."""
    distinct_count = len(np.unique(localized.timestamps[~localized.is_skipped]))
    return -int((localized.is_skipped & has_load).sum()), distinct_count


def _format_wall_time(seconds: np.int64) -> str:
    return str(seconds.astype("datetime64[s]").astype("datetime64[m]")).replace("T", " ")
