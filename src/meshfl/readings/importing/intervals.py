"""Finds the starting instant of each reading's interval."""

import numpy as np
from numpy.typing import NDArray

from meshfl.errors import InputError
from meshfl.readings.importing.clock_change_days import ClockChangeDays
from meshfl.readings.importing.local_time import Localized, Localizer
from meshfl.readings.importing.options import ImportOptions, IntervalLabel
from meshfl.readings.importing.records import RawReadings, RawSeries, SeriesKey, format_wall_time
from meshfl.readings.series import DAY_SECONDS


class IntervalLocator:
    """Converts time labels to Unix seconds, and checks that they follow the assumed clock."""

    def __init__(self, options: ImportOptions, readings: RawReadings) -> None:
        self._options = options
        self._readings = readings
        self._zone = options.clock_zone or options.time_zone
        self._localizer = Localizer(self._zone or "UTC")
        self._days = ClockChangeDays(self._localizer, options.counts_elapsed_time)
        # Whether some series skips or repeats an hour as the zone does.
        self._follows_clock_changes = False
        # The first series with a repeated hour that appears only once.
        self._single_hour_problem: str | None = None

    def prepare_series(self, key: SeriesKey, series: RawSeries) -> RawSeries:
        """Return the input of `locate_starts`. Prepare every series before locating the first."""
        series = self._days.remove_padding(key, self._move_closing_midnights(key, series))
        self._days.record_evidence(key, series)
        return series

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
        if intervals is None:
            candidates = [self._localizer.localize_series(series)]
        else:
            ends = series._replace(seconds=_round_inclusive_ends(series.seconds, intervals))
            labels = self._localizer.localize_series(ends)
            # An interval that ends at a clock change may be labeled by the old or the new clock.
            candidates = [
                self._localizer.localize_series(ends._replace(seconds=ends.seconds - intervals)),
                labels._replace(timestamps=labels.timestamps - intervals),
            ]
            if self._options.has_register_totals:
                candidates.reverse()
        for candidate in candidates:
            self._follows_clock_changes |= self._days.place_elapsed_intervals(
                key, series, candidate
            )
        has_load = np.nan_to_num(series.values) != 0
        localized = candidates[0]
        if len(candidates) > 1:
            localized = max(candidates, key=lambda times: _rank_candidate(times, has_load))
        self._record_clock_evidence(key, series, localized, has_load)
        return localized

    def locate_totals(self, key: SeriesKey, series: RawSeries) -> Localized:
        """Return the instants at which the register totals of `series` were read."""
        if not (key.label == IntervalLabel.END and key.interval_seconds):
            return self.locate_starts(key, series, None)
        starts = self.locate_starts(key, series, np.full(len(series.values), key.interval_seconds))
        return starts._replace(timestamps=starts.timestamps + key.interval_seconds)

    def find_clock_changes(self, series: RawSeries) -> NDArray[np.bool_]:
        """Return the rows whose local time lies within two hours of a change of the offset."""
        shifted = (series._replace(seconds=series.seconds + shift) for shift in (-7200, 7200))
        before, after = (self._localizer.localize_series(part).timestamps for part in shifted)
        return np.asarray(after - before != 2 * 7200)

    def check_clock(self) -> None:
        """After the last series, refuse a clock that ignored every change of the zone's offset."""
        if self._single_hour_problem and not self._follows_clock_changes:
            raise self._build_clock_error(self._single_hour_problem)

    def _move_closing_midnights(self, key: SeriesKey, series: RawSeries) -> RawSeries:
        """Read 00:00 as 24:00 where it follows 23:30 and 23:45 of the same date."""
        order = np.arange(len(series.seconds))[:: -1 if series.is_newest_first else 1]
        rows = order[_find_closing_midnights(series.seconds[order])]
        if not len(rows) or self._options.interval_label == IntervalLabel.START:
            return series
        if key.label == IntervalLabel.START:
            raise InputError(
                f"{key.source}: {format_wall_time(series.seconds[rows[0]])} is the last time of "
                "its date, as if times label interval ends; pass --interval-label end or start"
            )
        seconds = series.seconds.copy()
        seconds[rows] += DAY_SECONDS
        return series._replace(seconds=seconds)

    def _record_clock_evidence(
        self, key: SeriesKey, series: RawSeries, localized: Localized, has_load: NDArray[np.bool_]
    ) -> None:
        if self._options.clock_zone or not series.clocks.any():
            return
        if len(rows := np.flatnonzero(localized.is_skipped & has_load)):
            raise self._build_clock_error(
                f"{key.source} has a reading at {format_wall_time(series.seconds[rows[0]])}, "
                f"in the hour that {self._zone} skips"
            )
        order = series.seconds.argsort(kind="stable")
        wall_steps, steps = np.diff(series.seconds[order]), np.diff(localized.timestamps[order])
        # Across a spring change, or between the two occurrences of an autumn time.
        is_followed = ((steps < wall_steps) & (steps <= 3600)) | ((wall_steps == 0) & (steps != 0))
        self._follows_clock_changes |= bool(is_followed.any())
        # A row per day has no column for the second occurrence, whatever its clock.
        if localized.is_ambiguous.any() and not key.counts_from_midnight:
            wall_time = format_wall_time(series.seconds[localized.is_ambiguous][0])
            problem = f"{key.source} has {wall_time} once, but {self._zone} repeats that hour"
            self._single_hour_problem = self._single_hour_problem or problem

    def _build_clock_error(self, problem: str) -> InputError:
        return InputError(
            f"{problem}; pass the zone of the file's clock, such as --clock-zone UTC, or "
            f"--clock-zone {self._zone} to confirm it"
        )


def _find_closing_midnights(seconds: NDArray[np.int64]) -> NDArray[np.intp]:
    """Return the rows at 00:00 after a later time of their date, if most continue its steps."""
    steps = np.diff(seconds, prepend=seconds[:1])
    is_midnight = seconds % DAY_SECONDS == 0
    rows = np.flatnonzero(is_midnight & (steps < 0) & (steps > -DAY_SECONDS))
    # If 00:15 of that date comes next, the file repeats the day.
    rows = rows[np.append(steps, 0)[rows + 1] != steps[rows] + DAY_SECONDS]
    run_count = np.count_nonzero(steps[rows - 1] == steps[rows] + DAY_SECONDS)
    return np.asarray(rows if 2 * run_count >= np.count_nonzero(is_midnight) else rows[:0])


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
