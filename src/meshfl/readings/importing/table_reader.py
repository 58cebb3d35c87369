"""Reads a table of any layout into RawReadings."""

import re
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as compute
from numpy.typing import NDArray

from meshfl.readings.cells import NO_TIMESTAMP, check_present, encode_text, parse_text
from meshfl.readings.importing.layouts import detect_layout
from meshfl.readings.importing.numbers import NumberParser
from meshfl.readings.importing.options import ImportOptions, IntervalLabel, Unit
from meshfl.readings.importing.records import Clock, RawReadings, RawSeries, SeriesKey
from meshfl.readings.importing.timestamps import TimestampParser
from meshfl.readings.importing.units import find_unit, split_unit_suffix
from meshfl.readings.series import measure_interval

Chunk = dict[int | None, pa.Array]


class TableReader:
    def __init__(self, path: Path, options: ImportOptions, readings: RawReadings) -> None:
        self._options = options
        self._readings = readings
        self._layout = layout = detect_layout(path, options)
        self._table = table = layout.table
        self._timestamps = TimestampParser(table, layout.timestamp, options.day_first, readings)
        self._numbers = NumberParser(table, layout.values, options.decimal_mark)
        self._offsets = np.array(layout.time_offsets or [0])
        self._interval = measure_interval(self._offsets)

    def read_rows(self) -> None:
        layout = self._layout
        self._readings.add_note(layout.describe_roles())
        columns = layout.list_used_columns()
        unused = sorted(set(range(len(self._table.names))).difference(columns))
        if names := [name for index in unused if (name := self._table.names[index])]:
            self._readings.add_note(f"Unused columns: {', '.join(map(repr, names))}.")
        for arrays in self._table.read_chunks(columns):
            chunk: Chunk = dict(zip(columns, arrays, strict=True))
            chunk[None] = pa.repeat("", len(arrays[0]))
            if len(arrays[0]):
                self._read_chunk(chunk)
        example = self._timestamps.end_of_day_example
        if example and layout.label == IntervalLabel.START and not self._options.interval_label:
            raise self._table.build_value_error(
                example,
                "suggests that times label the interval's end; "
                "pass --interval-label end or --interval-label start",
            )

    def _read_chunk(self, chunk: Chunk) -> None:
        layout = self._layout
        seconds, clocks = self._parse_times(chunk)
        values = self._numbers.parse_columns([chunk[index] for index in layout.values])
        is_blank = seconds == NO_TIMESTAMP
        check_present(self._table, is_blank[:, None], values, "timestamp")
        if layout.device is not None:
            is_blank |= np.asarray(compute.equal(parse_text(chunk[layout.device]), ""))
            check_present(self._table, is_blank[:, None], values, "meter identifier")
        rows = np.flatnonzero(~is_blank)
        keys, key_indexes = self._build_keys(chunk, rows)
        series = RawSeries(seconds[rows, None] + self._offsets, clocks[rows, None], values[rows])
        self._readings.add_chunk(keys, key_indexes, series)

    def _parse_times(self, chunk: Chunk) -> tuple[NDArray[np.int64], NDArray[np.int8]]:
        layout = self._layout
        column = chunk[layout.timestamp]
        if layout.time_of_day is not None:
            dates = compute.replace_substring_regex(parse_text(column), r"[ T]0?0:00[:.0]*$", "")
            times = parse_text(chunk[layout.time_of_day])
            column = compute.binary_join_element_wise(dates, times, " ")
        seconds, clocks = self._timestamps.parse_column(column)
        if re.search(r"(?<![a-z])(utc|gmt)(?![a-z]|\s*[+-]\d)", self._get_time_headers()):
            clocks[:] = Clock.UTC
        return seconds, clocks

    def _get_time_headers(self) -> str:
        indexes = (self._layout.timestamp, self._layout.time_of_day)
        return " ".join(self._table.names[i].lower() for i in indexes if i is not None)

    def _build_keys(
        self, chunk: Chunk, rows: NDArray[np.intp]
    ) -> tuple[list[SeriesKey], NDArray[np.intp]]:
        """Return the distinct series in `rows`, and their indexes by [row, value column]."""
        layout = self._layout
        (devices, channels, units), codes = zip(
            *(encode_text(chunk[index]) for index in (layout.device, layout.channel, layout.unit)),
            strict=True,
        )
        shape = (len(devices), len(channels), len(units))
        combinations, indexes = np.unique(
            np.ravel_multi_index(codes, shape)[rows], return_inverse=True
        )
        headers = [self._table.names[index] for index in layout.values]
        meters = [(self._table.path.stem, find_unit(headers[0]))]
        if layout.has_meter_columns:
            meters = list(map(split_unit_suffix, headers))
        keys = [
            SeriesKey(
                self._table.path,
                devices[device] or meter,
                channels[channel],
                self._choose_unit(units[unit], header_unit),
                layout.label,
                self._interval,
            )
            for device, channel, unit in zip(*np.unravel_index(combinations, shape), strict=True)
            for meter, header_unit in meters
        ]
        return keys, indexes[:, None] * len(meters) + np.arange(len(meters))

    def _choose_unit(self, cell: str, header_unit: Unit | None) -> Unit:
        stated, given = find_unit(cell) if cell else header_unit, self._options.unit
        if stated and given and stated != given:
            self._readings.add_note(f"A file says {stated}, but --unit {given} was applied.")
        if unit := given or stated:
            return unit
        if cell:
            raise self._table.build_value_error(
                cell, f"is not one of the units {', '.join(Unit)}; remove those rows or pass --unit"
            )
        self._readings.add_note("No unit is named, so kW was assumed; pass --unit otherwise.")
        return Unit.KW
