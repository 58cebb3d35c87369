"""Combines a row's date and time cells, and applies the clock that the file states."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as compute
from numpy.typing import NDArray

from meshfl.readings.cells import NO_TIMESTAMP, parse_numbers, parse_text
from meshfl.readings.importing.cues import Topic, has_cue
from meshfl.readings.importing.known_names import find_time_name, starts_with_time_name
from meshfl.readings.importing.layouts import Layout
from meshfl.readings.importing.options import ImportOptions, IntervalLabel
from meshfl.readings.importing.records import Clock, RawReadings
from meshfl.readings.importing.refusals import CLOCK_ADVICE, LABEL_ADVICE, Refusals
from meshfl.readings.importing.second_fractions import parse_rounding_errors
from meshfl.readings.importing.stated_lengths import find_end_column, parse_lengths
from meshfl.readings.importing.time_columns import TimeColumns
from meshfl.readings.importing.timestamps import TimestampParser
from meshfl.readings.series import DAY_SECONDS
from meshfl.readings.tables import TableFile

# Columns by index. The entry None is a column of empty cells.
Chunk = dict[int | None, pa.Array]


class RowTimeParser:
    def __init__(self, layout: Layout, options: ImportOptions, readings: RawReadings) -> None:
        self._table = table = layout.table
        self._times = times = layout.times
        self._options = options
        self._parser = TimestampParser(table, times.timestamp, options, readings)
        self._utc_offset = None if options.clock_zone else _find_stated_offset(layout, readings)
        self._has_local_times = False
        self._has_starts = times.label == IntervalLabel.START and not times.offsets
        self._has_starts &= not times.numbered_seconds
        self.end_column = find_end_column(layout) if self._has_starts else None
        # Its own parser, so that an end at 24:00 is not taken for a start.
        self._length_parser = TimestampParser(table, times.timestamp, options, RawReadings())

    @property
    def unconfirmed_zone(self) -> str | None:
        """The zone in which the times so far were read, unless their offsets or a flag give it."""
        if self._options.clock_zone or not self._has_local_times:
            return None
        if self._utc_offset is None:
            return self._options.time_zone or "UTC"
        return f"UTC{self._utc_offset / 3600:+g}" if self._utc_offset else "UTC"

    def parse_chunk(self, chunk: Chunk) -> tuple[NDArray[np.int64], NDArray[np.int8]]:
        """Return each row's seconds, or NO_TIMESTAMP, and the Clock that they refer to."""
        times, column = self._times, chunk[self._times.timestamp]
        if times.time_of_day is not None and not times.numbered_seconds:
            column = _join_date_and_time(column, chunk[times.time_of_day])
        seconds, clocks = self._parser.parse_column(column)
        if times.numbered_seconds:
            offsets = self._parse_offsets(chunk[times.time_of_day], times.numbered_seconds)
            is_blank = np.isnan(offsets) | (seconds == NO_TIMESTAMP)
            seconds = np.where(is_blank, NO_TIMESTAMP, seconds + np.nan_to_num(offsets).astype(int))
            is_overflow = offsets >= DAY_SECONDS + (times.label == IntervalLabel.END)
            clocks = mark_overflow(clocks, is_overflow)
        is_local = (clocks != Clock.UTC) & (seconds != NO_TIMESTAMP)
        self._has_local_times |= bool(is_local.any())
        if self._utc_offset is not None:
            seconds, clocks[:] = seconds - self._utc_offset * is_local, Clock.UTC
        return seconds, clocks

    def parse_stated_lengths(self, chunk: Chunk) -> NDArray[np.int64] | None:
        if not self._has_starts:
            return None
        starts = chunk[self._times.timestamp]
        if self._times.time_of_day is not None:
            starts = _join_date_and_time(starts, chunk[self._times.time_of_day])
        ends = None if self.end_column is None else chunk[self.end_column]
        return parse_lengths(self._length_parser, starts, ends)

    def parse_rounding_errors(self, chunk: Chunk) -> NDArray[np.int8]:
        """Return the centiseconds by which each row's time exceeds the result of `parse_chunk`."""
        index = self._times.time_of_day
        return parse_rounding_errors(chunk[self._times.timestamp if index is None else index])

    def check_times(self, refusals: Refusals) -> None:
        """After the last chunk, refuse starts at 24:00 and headers that may name another clock."""
        example = self._parser.end_of_day_example
        is_start = self._times.label == IntervalLabel.START
        if example and is_start and not self._options.interval_label:
            refusals.add_problem(
                f"{example!r} suggests that times label interval ends", LABEL_ADVICE
            )
        if self.unconfirmed_zone and (example := self._parser.zone_name_example):
            refusals.add_problem(f"the timestamp {example!r} may name its zone", CLOCK_ADVICE)
        for name in _list_time_headers(self._table, self._times) if self.unconfirmed_zone else ():
            entry = find_time_name(name)
            if entry and entry.utc_offset_seconds in (None, self._utc_offset):
                continue
            if starts_with_time_name(name) or "(" in name or has_cue(name.upper(), Topic.CLOCK):
                refusals.add_problem(f"the header {name!r} may bear on the clock", CLOCK_ADVICE)

    def _parse_offsets(self, column: pa.Array, interval_seconds: int) -> NDArray[np.float64]:
        """Convert interval numbers to seconds since midnight."""
        offsets = parse_numbers(self._table, column) * interval_seconds
        if len(invalid := np.flatnonzero((offsets < 0) | (offsets > DAY_SECONDS + 3600))):
            raise self._table.build_value_error(
                parse_text(column)[invalid[0]].as_py(),
                "is not the number of an interval of a day; check --interval-minutes",
            )
        return offsets


def mark_overflow(clocks: NDArray[np.int8], is_overflow: NDArray[np.bool_]) -> NDArray[np.int8]:
    """Return `clocks` with LOCAL_OVERFLOW for the local times in the 25th hour of their day."""
    is_marked = is_overflow & (clocks != Clock.UTC)
    return np.where(is_marked, Clock.LOCAL_OVERFLOW, clocks).astype(np.int8)


def _join_date_and_time(date_column: pa.Array, time_column: pa.Array) -> pa.Array:
    midnight = r"(?i)[ T](0?0:00[:.0]*|12:00(:00)? ?am)$"
    dates = compute.replace_substring_regex(parse_text(date_column), midnight, "")
    times = parse_text(time_column)
    # 0830, 830 and 8.30 stand for 08:30.
    times = compute.if_else(compute.utf8_is_decimal(times), compute.utf8_lpad(times, 4, "0"), times)
    times = compute.replace_substring_regex(times, r"^(\d\d?)\.?(\d\d)$", r"\1:\2")
    return compute.binary_join_element_wise(dates, times, " ")


def _find_stated_offset(layout: Layout, readings: RawReadings) -> int | None:
    """Return the seconds ahead of UTC that a header such as "Time (UTC+1)" or the type states."""
    table, times = layout.table, layout.times
    name = table.names[times.timestamp]
    if table.metadata and any(
        column.path == name and column.physical_type == "INT96" for column in table.metadata.schema
    ):
        readings.add_note("INT96 timestamps were read as UTC, as Spark writes them (--clock-zone).")
        return 0
    entries = filter(None, map(find_time_name, _list_time_headers(table, times)))
    offsets = (entry.utc_offset_seconds for entry in entries)
    return next((offset for offset in offsets if offset is not None), None)


def _list_time_headers(table: TableFile, times: TimeColumns) -> list[str]:
    return [table.names[i] for i in (times.timestamp, times.time_of_day) if i is not None]
