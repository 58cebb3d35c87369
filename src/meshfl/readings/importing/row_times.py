"""Combines a row's date and time cells, and applies the clock that the file states."""

import re

import numpy as np
import pyarrow as pa
import pyarrow.compute as compute
from numpy.typing import NDArray

from meshfl.errors import InputError
from meshfl.readings.cells import NO_TIMESTAMP, parse_numbers, parse_text
from meshfl.readings.importing.layouts import Layout
from meshfl.readings.importing.options import ImportOptions, IntervalLabel
from meshfl.readings.importing.records import Clock, RawReadings
from meshfl.readings.importing.second_fractions import parse_rounding_errors
from meshfl.readings.importing.timestamps import TimestampParser, parse_offset
from meshfl.readings.importing.vocabulary import has_word
from meshfl.readings.series import DAY_SECONDS

# Columns by index. The entry None is a column of empty cells.
Chunk = dict[int | None, pa.Array]


class RowTimeParser:
    def __init__(self, layout: Layout, options: ImportOptions, readings: RawReadings) -> None:
        self._table = table = layout.table
        self._times = times = layout.times
        self._options = options
        self._parser = TimestampParser(table, times.timestamp, options.day_first, readings)
        self._utc_offset = None if options.clock_zone else _find_stated_offset(layout, readings)
        has_known_clock = options.clock_zone or self._utc_offset is not None
        remark = None if has_known_clock else layout.zone_remark
        is_fleet_in_utc = options.time_zone in (None, "UTC")
        self._zone_remark = None if is_fleet_in_utc and _parse_zone(remark or "") == 0 else remark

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
        if self._zone_remark and is_local.any():
            raise InputError(
                f"{self._table.display_name} says {self._zone_remark[:80]!r}; pass the zone of its "
                f"timestamps, such as --clock-zone UTC, or --clock-zone Etc/GMT-1 for UTC+1"
            )
        if self._utc_offset is not None:
            seconds, clocks[:] = seconds - self._utc_offset * is_local, Clock.UTC
        return seconds, clocks

    def parse_rounding_errors(self, chunk: Chunk) -> NDArray[np.int8]:
        """Return the centiseconds by which each row's time exceeds the result of `parse_chunk`."""
        index = self._times.time_of_day
        return parse_rounding_errors(chunk[self._times.timestamp if index is None else index])

    def check_label(self) -> None:
        """After the last chunk, refuse starts at 24:00 unless the options confirm them."""
        example = self._parser.end_of_day_example
        if (
            example
            and self._times.label == IntervalLabel.START
            and not self._options.interval_label
        ):
            raise self._table.build_value_error(
                example,
                "suggests that times label the interval's end; "
                "pass --interval-label end or --interval-label start",
            )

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
    if times.time_of_day is not None:
        name += " " + table.names[times.time_of_day]
    offset = _parse_zone(name)
    if offset is None and has_word(name, r"(utc|gmt)\d*") and not has_word(name, "bst"):
        raise InputError(
            f"{table.display_name}: cannot read the offset in {name!r}; pass --clock-zone"
        )
    return offset


def _parse_zone(text: str) -> int | None:
    """Return the seconds ahead of UTC that `text` names, or None unless it names one offset."""
    text = re.sub("[\u2010-\u2015\u2212]", "-", text).replace("\xb1", "+")
    if match := re.search(r"(?i)(?:utc|gmt)\s*([+-])\s*(\d\d?(?::?\d\d)?)(?![.,:/]?[+-]?\d)", text):
        return parse_offset(match[1] + match[2])
    has_number = re.search(r"(?i)(utc|gmt)\s*[+-]?\s*\d", text)
    return 0 if has_word(text, "utc|gmt") and not (has_number or has_word(text, "bst")) else None
