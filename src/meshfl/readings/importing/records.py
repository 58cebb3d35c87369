"""Readings as parsed from exports, before any conversion of time or unit."""

from collections import Counter
from collections.abc import Iterator, Sequence
from datetime import datetime
from enum import Enum, IntEnum, auto
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

from meshfl.readings.importing.options import Direction, ImportOptions, IntervalLabel, Unit
from meshfl.readings.importing.second_fractions import average_rounded_rows, interpolate_totals

EMPTY_VALUES = "empty or infinite values, left as gaps"


class Clock(IntEnum):
    """What a parsed number of seconds refers to."""

    UTC = 0
    LOCAL = 1
    # Marked as the second occurrence of the hour that repeats when the clock goes back.
    LOCAL_REPEATED = 2
    # In the 25th hour of a day whose intervals are numbered, so the seconds fall on the next date.
    LOCAL_OVERFLOW = 3


class MissingUnit(Enum):
    """Why a series has no `Unit`."""

    UNSTATED = auto()
    # The stated unit or quantity is not active power or energy.
    OTHER_QUANTITY = auto()


class Channel(NamedTuple):
    """One term of a meter's net load."""

    # The cells of the channel columns.
    names: tuple[str, ...] = ()
    # The header, where several value columns are netted.
    column: str = ""
    is_subtracted: bool = False
    # A flag gave the sign, so the values need not confirm it.
    has_flag: bool = False
    # A known phase, tariff or register, and so not a total.
    is_part: bool = False

    @property
    def name(self) -> str:
        return " / ".join(self.names)

    def is_ignored(self, options: ImportOptions) -> bool:
        return any(name in options.ignore_channels for name in self.names)


class SeriesKey(NamedTuple):
    """What the readings of one meter channel in one file have in common."""

    # The file's display name.
    source: str
    device_id: str
    channel: Channel
    unit: Unit | MissingUnit
    label: IntervalLabel
    interval_seconds: int | None = None
    # Times are positions within a day: the columns of a row per day, or interval numbers.
    counts_from_midnight: bool = False
    # The header suggests register totals.
    is_named_register: bool = False
    # Positions within a day are numbers, such as H3, which need not follow the wall clock.
    has_numbered_intervals: bool = False
    # The table has a column per meter, so an empty cell may lie in another meter's row.
    shares_rows: bool = False
    # None for net load.
    direction: Direction | None = None
    # The interval that a unit such as "kWh/30min" states.
    unit_seconds: int | None = None


class Meter(NamedTuple):
    timestamps: NDArray[np.int64]
    loads: NDArray[np.float64]


class RawSeries(NamedTuple):
    seconds: NDArray[np.int64]
    clocks: NDArray[np.int8]
    values: NDArray[np.float64]

    @property
    def is_newest_first(self) -> bool:
        return bool(np.sign(np.diff(self.seconds)).sum() < 0)

    def select_rows(self, is_kept: NDArray[np.bool_]) -> "RawSeries":
        return RawSeries(self.seconds[is_kept], self.clocks[is_kept], self.values[is_kept])


def format_wall_time(seconds: np.int64) -> str:
    return str(seconds.astype("datetime64[s]").astype("datetime64[m]")).replace("T", " ")


class RawReadings:
    """Collects the readings of all files, with the findings for the data-quality summary."""

    def __init__(self) -> None:
        # Number of readings by what happened to them.
        self.counts: Counter[str] = Counter()
        self.findings: list[str] = []
        self.notes: list[str] = []
        self.has_subtracted_column = False
        # By SeriesKey.source, the error that applies if its loads resemble solar export.
        self.solar_errors: dict[str, str] = {}
        # Evidence of the time zone.
        self.declared_zones: set[str] = set()
        self.offset_samples: list[datetime] = []
        # By series, parts of the times of rows and of the lengths that those state.
        self._stated_lengths: dict[SeriesKey, list[NDArray[np.int64]]] = {}
        self._codes: dict[SeriesKey, int] = {}
        self._chunks: list[tuple[NDArray[np.generic], ...]] = []

    def add_note(self, note: str) -> None:
        if note not in self.notes:
            self.notes.append(note)

    def add_finding(self, finding: str) -> None:
        if finding not in self.findings:
            self.findings.append(finding)

    def add_chunk(
        self,
        keys: Sequence[SeriesKey],
        key_indexes: NDArray[np.integer],
        chunk: RawSeries,
        rounding_errors: ArrayLike = 0,
    ) -> None:
        """Add readings. All arrays are broadcast together."""
        codes = np.array([self._codes.setdefault(key, len(self._codes)) for key in keys], np.int32)
        arrays = np.broadcast_arrays(
            codes[key_indexes], *chunk, np.asarray(rounding_errors, np.int8)
        )
        self._chunks.append(tuple(array.ravel() for array in arrays))

    def add_stated_lengths(
        self, key: SeriesKey, seconds: NDArray[np.int64], lengths: NDArray[np.int64]
    ) -> None:
        self._stated_lengths.setdefault(key, []).append(np.stack([seconds, lengths]))

    def take_stated_lengths(
        self, key: SeriesKey, seconds: NDArray[np.int64]
    ) -> NDArray[np.int64] | None:
        """Return the length that the row at each of `seconds` states, or 0."""
        if not (parts := self._stated_lengths.pop(key, None)):
            return None
        times, lengths = np.concatenate(parts, axis=1)
        order = times.argsort()
        rows = order[times.searchsorted(seconds, sorter=order).clip(max=len(order) - 1)]
        return np.where(times[rows] == seconds, lengths[rows], 0)

    def list_keys(self) -> list[SeriesKey]:
        """Return the keys of all series in file order."""
        return list(self._codes)

    def take_series(self, are_totals: bool) -> Iterator[tuple[SeriesKey, RawSeries]]:
        """Yield each series once, with its readings in file order."""
        if not self._chunks:
            return
        # One column at a time is joined and ordered, so that only that one is in memory twice.
        parts = list(zip(*self._chunks, strict=True))
        self._chunks.clear()
        codes = np.concatenate(parts.pop(0))
        order = slice(None) if (codes[1:] >= codes[:-1]).all() else codes.argsort(kind="stable")
        bounds = codes[order].searchsorted(np.arange(len(self._codes) + 1, dtype=np.int32))
        del codes
        columns = [np.concatenate(parts.pop(0))[order] for _ in RawSeries._fields]
        rounding_errors = np.concatenate(parts.pop())[order]
        for key, (start, stop) in zip(self._codes, pairwise(bounds.tolist()), strict=True):
            series = RawSeries(*(column[start:stop] for column in columns))
            if (errors := rounding_errors[start:stop]).any():
                values = series.values
                if are_totals:
                    values = interpolate_totals(series.seconds, errors, values)
                is_kept, means = average_rounded_rows(series.seconds, errors, values)
                series = series.select_rows(is_kept)._replace(values=means)
            if start < stop:
                yield key, series
