"""Measures the length of each reading's interval, from all files and channels of its meter."""

from collections.abc import Callable, Iterable, Mapping
from functools import cached_property
from statistics import median_low
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from meshfl.errors import InputError
from meshfl.readings.importing.records import RawSeries, SeriesKey, format_wall_time
from meshfl.readings.series import DAY_SECONDS

# This many equal distances in a row are the meter's interval, and not gaps.
_MIN_INTERVAL_RUN = 12
# This many suffice for the finest interval, which gaps cannot cause, and in a short series.
_MIN_SHORT_INTERVAL_RUN = 3
_NOMINAL_INTERVALS = np.array(
    [1, 2, 5, 10, 15, 20, 30]
    + [60 * minutes for minutes in (1, 2, 3, 5, 10, 15, 20, 30)]
    + [3600 * hours for hours in (1, 2, 3, 4, 6, 8, 12, 24)]
)
_NOMINAL_MIDPOINTS = (_NOMINAL_INTERVALS[1:] + _NOMINAL_INTERVALS[:-1]) / 2
# A timestamp may be late by less than this, and by at most this share of the interval.
_MAX_JITTER_SECONDS = 60
_MAX_JITTER_SHARE = 0.2
# Rows that are closer than this may be one reading that was sent twice.
_MIN_CONFLICT_SECONDS = 300
# A few rows at a longer distance than this are more likely scattered readings than an interval.
_MAX_CHANNEL_INTERVAL_SECONDS = 3600


class IntervalSummary(NamedTuple):
    regular_interval: int | None
    usual_interval: int


class _Runs(NamedTuple):
    """Runs of equal distances, each from row `starts` to row `stops`."""

    starts: NDArray[np.intp]
    stops: NDArray[np.intp]
    intervals: NDArray[np.int64]


class _Timeline:
    """Distinct times in order, and the intervals that their distances show."""

    def __init__(self, parts: Iterable[NDArray[np.int64]]) -> None:
        parts = [_sort_distinct(part, 0) for part in parts]
        # Two files or channels may stamp one reading a moment apart.
        finest = min((np.diff(part).min() for part in parts if len(part) > 1), default=0)
        tolerance = min(_MAX_JITTER_SHARE * finest, _MAX_JITTER_SECONDS - 1)
        self.seconds = _sort_distinct(np.concatenate(parts), tolerance)
        self.distances = _remove_jitter(np.diff(self.seconds))
        self.runs = _select_interval_runs(self.distances)

    @cached_property
    def usual_interval(self) -> int:
        """The lower quartile of the distances, which most gaps do not reach; 0 for one row."""
        count = len(self.distances)
        return int(np.sort(self.distances)[count // 4]) if count else 0

    @cached_property
    def intervals(self) -> NDArray[np.int64]:
        """The interval that starts at each time."""
        starts, stops, lengths = self.runs
        if not len(starts):
            return np.full(len(self.seconds), self.usual_interval)
        intervals = np.full(len(self.seconds), lengths[0])
        for run in np.flatnonzero(np.diff(lengths)):
            old, new = lengths[run : run + 2]
            # Between two runs, the coarser interval extends as far as the rows stay on its grid.
            between = self.distances[stops[run] : starts[run + 1]]
            off_grid = stops[run] + np.flatnonzero(~_is_multiple(between, max(old, new)))
            change = (
                min([starts[run + 1], *off_grid]) if new < old else max([stops[run], *off_grid + 1])
            )
            intervals[change:] = new
        return intervals

    def get_intervals(self, seconds: NDArray[np.int64], is_end: bool) -> NDArray[np.int64]:
        rows = self.seconds.searchsorted(seconds, "left" if is_end else "right") - 1
        return np.asarray(self.intervals[np.maximum(rows, 0)])


class MeterIntervals:
    """The intervals of the series that share a meter, a clock and an interval label."""

    def __init__(self, series: Mapping[SeriesKey, RawSeries]) -> None:
        self._series = series
        self._times_by_source: dict[str, list[NDArray[np.int64]]] = {}
        for key, (seconds, _, values) in series.items():
            self._times_by_source.setdefault(key.source, []).append(seconds[~np.isnan(values)])
        self._values = _Timeline(t for times in self._times_by_source.values() for t in times)

    def summarize_intervals(self) -> IntervalSummary:
        return IntervalSummary(self.regular_interval, self._values.usual_interval)

    @property
    def regular_interval(self) -> int | None:
        """The usual interval, if a run of equal distances shows that it is no gap."""
        return self._values.usual_interval if len(self._values.runs.starts) else None

    def measure_lengths(
        self, key: SeriesKey, is_end: bool, get_fleet_interval: Callable[[], int]
    ) -> NDArray[np.int64]:
        """Return the seconds of each interval of `key`."""
        seconds = self._series[key].seconds
        if self._is_coarser_than_rows and not key.shares_rows:
            raise _build_error(key, "has values at a longer interval than its empty cells")
        if key.interval_seconds:
            return np.full(len(seconds), key.interval_seconds)
        if not self._has_own_interval:
            return np.full(len(seconds), self._choose_sparse_interval(key, get_fleet_interval()))
        if self._overlap_time is not None:
            time = format_wall_time(self._overlap_time)
            raise _build_error(key, f"has a reading at {time}, inside the previous one's interval")
        lengths = self._values.get_intervals(seconds, is_end)
        if len(self._series) > 1:
            # Another file or channel may have finer readings. A tariff can have one row a day.
            own = _Timeline([seconds[~np.isnan(self._series[key].values)]])
            if len(own.runs.starts) and own.distances.min() <= _MAX_CHANNEL_INTERVAL_SECONDS:
                return np.maximum(lengths, int(own.distances.min()))
            own = _Timeline(self._times_by_source[key.source])
            if _are_conclusive(own.runs):
                return np.maximum(lengths, int(own.distances.min()))
        return lengths

    @cached_property
    def _rows(self) -> _Timeline:
        if not any(np.isnan(series.values).any() for series in self._series.values()):
            return self._values
        return _Timeline(series.seconds for series in self._series.values())

    @cached_property
    def _is_subdivided(self) -> bool:
        """Whether empty rows divide most of the usual distances between values."""
        fine, coarse = self._rows.usual_interval, self._values.usual_interval
        if not 0 < fine < coarse or coarse % fine:
            return False
        fine_seconds = (self._rows.distances == fine).sum() * fine
        return bool(2 * fine_seconds > (self._values.distances == coarse).sum() * coarse)

    @cached_property
    def _has_own_interval(self) -> bool:
        runs = self._values.runs
        return _are_conclusive(runs) or (len(runs.starts) > 0 and not self._is_subdivided)

    @cached_property
    def _is_coarser_than_rows(self) -> bool:
        """Whether empty rows divide every distance in runs of values that show an interval."""
        starts, stops, _ = self._values.runs
        first, last = (
            self._rows.seconds.searchsorted(self._values.seconds[i]) for i in (starts, stops)
        )
        counts = stops - starts
        return bool(counts[last - first >= 2 * counts].sum() >= _MIN_INTERVAL_RUN)

    @cached_property
    def _overlap_time(self) -> np.int64 | None:
        values = self._values
        is_close = (2 * values.distances <= values.intervals[:-1]) & np.isin(
            values.distances, _NOMINAL_INTERVALS[_NOMINAL_INTERVALS >= _MIN_CONFLICT_SECONDS]
        )
        return values.seconds[1:][is_close][0] if is_close.any() else None

    def _choose_sparse_interval(self, key: SeriesKey, fleet_interval: int) -> int:
        """Return the interval of a meter whose values are too few or too scattered to show it."""
        if self._is_subdivided and key.shares_rows and self.regular_interval:
            raise _build_error(key, "has values at a longer interval than its empty cells")
        has_distance = self._values.usual_interval and not self._is_subdivided
        timeline = self._values if has_distance else self._rows
        interval = timeline.usual_interval or fleet_interval
        is_on_grid = interval >= DAY_SECONDS or _is_multiple(timeline.distances, interval).all()
        is_plausible = (
            is_on_grid and interval >= _MAX_JITTER_SECONDS and not 0 < fleet_interval < interval
        )
        if not (interval and (len(timeline.runs.starts) or is_plausible)):
            raise _build_error(key, "has too few rows to show its interval")
        return interval


def measure_fleet_interval(meters: list[IntervalSummary]) -> int:
    """Return the median regular interval, or else the finest of `meters`; 0 if they show none."""
    finest = min((usual for _, usual in meters if usual), default=0)
    return median_low([regular for regular, _ in meters if regular] or [finest])


def _build_error(key: SeriesKey, problem: str) -> InputError:
    return InputError(
        f"{key.source}: meter {key.device_id!r} {problem}; pass --interval-minutes if all meters "
        "have one interval, or delete those rows"
    )


def _sort_distinct(seconds: NDArray[np.int64], tolerance: float) -> NDArray[np.int64]:
    if (seconds[1:] - seconds[:-1] > tolerance).all():
        return seconds
    ordered = np.sort(seconds)
    return np.delete(ordered, np.flatnonzero(np.diff(ordered) <= tolerance) + 1)


def _find_runs(distances: NDArray[np.int64]) -> _Runs:
    starts = np.flatnonzero(np.diff(distances, prepend=0))
    return _Runs(starts, np.append(starts, len(distances))[1:], distances[starts])


def _are_conclusive(runs: _Runs) -> bool:
    return bool((runs.stops - runs.starts).sum() >= _MIN_INTERVAL_RUN)


def _select_interval_runs(distances: NDArray[np.int64]) -> _Runs:
    """Return the runs that are long enough to show an interval."""
    starts, stops, intervals = _find_runs(distances)
    counts = stops - starts
    is_selected = counts >= np.clip(len(distances) // 4, _MIN_SHORT_INTERVAL_RUN, _MIN_INTERVAL_RUN)
    is_candidate = (counts >= _MIN_SHORT_INTERVAL_RUN) & (intervals >= _MAX_JITTER_SECONDS)
    is_candidate = is_selected | (is_candidate & (intervals == _find_nearest_nominal(intervals)))
    if is_candidate.any():
        is_selected |= is_candidate & (intervals == intervals[is_candidate].min())
    return _Runs(starts[is_selected], stops[is_selected], intervals[is_selected])


def _remove_jitter(distances: NDArray[np.int64]) -> NDArray[np.int64]:
    """Round each distance to a nominal interval nearby, unless a long run shows it to be exact."""
    starts, stops, intervals = _find_runs(distances)
    nearest = _find_nearest_nominal(intervals)
    is_rounded = _is_jitter(intervals - nearest, nearest) & (intervals != nearest)
    if not is_rounded.any():
        return distances
    is_rounded &= ~np.isin(intervals, intervals[stops - starts >= _MIN_INTERVAL_RUN])
    return np.where(is_rounded, nearest, intervals).repeat(stops - starts)


def _find_nearest_nominal(intervals: NDArray[np.int64]) -> NDArray[np.int64]:
    return np.asarray(_NOMINAL_INTERVALS[_NOMINAL_MIDPOINTS.searchsorted(intervals)])


def _is_jitter(errors: NDArray[np.int64], intervals: NDArray[np.int64] | int) -> NDArray[np.bool_]:
    errors = np.abs(errors)
    return (errors < _MAX_JITTER_SECONDS) & (errors <= _MAX_JITTER_SHARE * intervals)


def _is_multiple(distances: NDArray[np.int64], interval: int) -> NDArray[np.bool_]:
    return _is_jitter((distances + interval // 2) % interval - interval // 2, interval)
