"""Reads a table of any layout into RawReadings."""

from functools import partial
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as compute
from numpy.typing import NDArray

from meshfl.readings.cells import NO_TIMESTAMP, check_present, encode_text, parse_text
from meshfl.readings.files import group_indexes
from meshfl.readings.importing.code_columns import CodeColumn, may_hold_codes
from meshfl.readings.importing.containers import Export
from meshfl.readings.importing.damaged_rows import scan_table
from meshfl.readings.importing.headers import open_export
from meshfl.readings.importing.interleaved_meters import (
    check_interleaved_meters,
    list_meter_candidates,
)
from meshfl.readings.importing.layouts import detect_layout
from meshfl.readings.importing.numbers import NumberParser
from meshfl.readings.importing.options import ImportOptions, IntervalLabel
from meshfl.readings.importing.records import EMPTY_VALUES, Clock, RawReadings, RawSeries, SeriesKey
from meshfl.readings.importing.refusals import Refusals
from meshfl.readings.importing.remarks import RemarkChecker, find_unknown_title
from meshfl.readings.importing.row_times import Chunk, RowTimeParser, mark_overflow
from meshfl.readings.importing.series_keys import KeyBuilder
from meshfl.readings.importing.timestamps import is_date_like
from meshfl.readings.series import DAY_SECONDS
from meshfl.readings.topology import find_summary_label

# A result of encode_text, and that of an absent column, which broadcasts to any row count.
_EncodedText = tuple[list[str], NDArray[np.int32]]
_NO_TEXT: _EncodedText = [""], np.zeros(1, np.int32)


class TableReader:
    """`scratch_path` receives the intact rows of a damaged file."""

    def __init__(
        self, export: Export, scratch_path: Path, options: ImportOptions, readings: RawReadings
    ) -> None:
        self._options = options
        self._readings = readings
        table, title_lines = open_export(export, options)
        table, samples = scan_table(table, scratch_path, options.timestamp_column, readings)
        self._table = table
        self._layout = layout = detect_layout(table, title_lines, samples, options)
        self._times = RowTimeParser(layout, options, readings)
        create_parser = partial(
            NumberParser,
            table,
            mark=options.decimal_mark,
            has_typed_fractions=export.has_typed_fractions,
        )
        self._numbers = create_parser(layout.values.indexes)
        scale_columns = [] if layout.scale is None else [layout.scale]
        self._factors = create_parser(scale_columns)
        self._offsets = np.array(list((layout.times.offsets or {0: 0}).values()))
        self._refusals = Refusals(table.display_name, options)
        self._key_builder = KeyBuilder(layout, export.default_device_id, options, self._refusals)
        self._keys: dict[tuple[str, ...], list[SeriesKey]] = {}
        # The sheet's name and the footers.
        self._remarks = {export.sheet_name: None}
        self._unknown_title = find_unknown_title(layout, export.sheet_name)
        self._meter_candidates = list_meter_candidates(layout)
        self._code_columns = {
            index: CodeColumn(table.names[index])
            for index, cells in layout.descriptors.items()
            if may_hold_codes(table.names[index], cells)
        }

    @property
    def has_meter_identifiers(self) -> bool:
        return self._layout.device is not None or self._layout.values.are_meters

    def read_rows(self) -> RemarkChecker:
        """Return the checker of the table, for text that is found later."""
        layout = self._layout
        self._readings.add_note(layout.describe_roles())
        self._readings.has_subtracted_column |= bool(layout.values.subtracted)
        columns = layout.list_used_columns()
        unused = sorted(set(range(len(self._table.names))).difference(columns))
        if names := [name for index in unused if (name := self._table.names[index])]:
            self._readings.add_note(f"Unused columns: {', '.join(map(repr, names))}.")
        if names := [
            repr(self._table.names[index]) for index in layout.list_unused_numeric_columns()
        ]:
            self._readings.add_finding(f"columns of numbers that are not load: {', '.join(names)}")
        extra_columns = {*self._code_columns, *self._meter_candidates, self._times.end_column}
        columns = sorted({*columns, *(index for index in extra_columns if index is not None)})
        for arrays in self._table.read_chunks(columns):
            chunk: Chunk = dict(zip(columns, arrays, strict=True))
            chunk[None] = pa.repeat("", len(arrays[0]))
            if len(arrays[0]):
                self._read_chunk(chunk)
        self._times.check_times(self._refusals)
        keys, zone = self._key_builder.list_load_keys(), self._times.unconfirmed_zone
        checker = RemarkChecker(layout, keys, zone, self._options, self._refusals)
        checker.check_remarks(list(self._remarks))
        if self._unknown_title and (error := checker.describe_solar_title(self._unknown_title)):
            self._readings.solar_errors |= {key.source: error for key in keys}
        for column in self._code_columns.values():
            column.check_cells(self._refusals)
        self._refusals.raise_problems()
        return checker

    def _read_chunk(self, chunk: Chunk) -> None:
        layout = self._layout
        values = self._numbers.parse_columns([chunk[index] for index in layout.values.indexes])
        if footer_rows := self._find_footer_rows(chunk, values):
            footers = (parse_text(cells.take(footer_rows)).to_pylist() for cells in chunk.values())
            for cells in zip(*footers, strict=True):
                self._remarks[" ".join(filter(None, cells))] = None
            count = int(np.isfinite(values[footer_rows]).any(axis=1).sum())
            self._readings.counts["summary rows, skipped"] += count
            rows = np.delete(np.arange(len(values)), footer_rows)
            chunk, values = (
                {index: cells.take(rows) for index, cells in chunk.items()},
                values[rows],
            )
        values = self._apply_row_columns(chunk, values)
        seconds, clocks = self._times.parse_chunk(chunk)
        is_blank = seconds == NO_TIMESTAMP
        check_present(self._table, is_blank[:, None], values, "timestamp")
        texts = [
            _NO_TEXT if index is None else encode_text(chunk[index])
            for index in (layout.device, layout.unit, *layout.channels)
        ]
        device_ids, device_codes = texts[0]
        if layout.device is not None and "" in device_ids:
            is_blank |= device_codes == device_ids.index("")
            check_present(self._table, is_blank[:, None], values, "meter identifier")
        if layout.times.offsets:
            values = self._remove_placeholders(values)
        rows = np.flatnonzero(~is_blank)
        if not len(rows):
            return
        keys, key_indexes = self._index_series(texts, rows, len(is_blank))
        for index, column in self._code_columns.items():
            column.add_rows(chunk[index].take(rows), keys, key_indexes[:, 0], values[rows])
        # The first chunk shows it.
        while self._meter_candidates:
            index = self._meter_candidates.pop()
            cells = chunk[index].take(rows)
            check_interleaved_meters(self._table.names[index], cells, seconds[rows], self._refusals)
        if (lengths := self._times.parse_stated_lengths(chunk)) is not None:
            for first_index, group in group_indexes(key_indexes[:, 0]):
                for key in keys[first_index : first_index + key_indexes.shape[1]]:
                    self._readings.add_stated_lengths(
                        key, seconds[rows[group]], lengths[rows[group]]
                    )
        series = RawSeries(seconds[rows, None] + self._offsets, clocks[rows, None], values[rows])
        is_overflow = self._offsets >= DAY_SECONDS + (layout.times.label == IntervalLabel.END)
        if is_overflow.any():
            # On a clock that does not change, the columns of a 25th hour are always padding.
            series = series._replace(clocks=mark_overflow(series.clocks, is_overflow))
            is_kept = (
                ~is_overflow | (series.clocks != Clock.UTC) | (np.nan_to_num(series.values) != 0)
            )
            series = series.select_rows(is_kept)
            key_indexes = np.broadcast_to(key_indexes, is_kept.shape)[is_kept]
        errors = 0 if layout.times.offsets else self._times.parse_rounding_errors(chunk)[rows, None]
        self._readings.add_chunk(keys, key_indexes, series, errors)

    def _apply_row_columns(self, chunk: Chunk, values: NDArray[np.float64]) -> NDArray[np.float64]:
        """Apply --scale-column and --missing-mark."""
        if self._layout.scale is not None:
            values = values * self._factors.parse_columns([chunk[self._layout.scale]])
        for index, marks in self._layout.missing_marks.items():
            cells, codes = encode_text(chunk[index])
            is_missing = np.array([cell.casefold() in marks for cell in cells], bool)[codes]
            count = int(np.isfinite(values[is_missing]).sum())
            self._readings.counts["values with a --missing-mark, left as gaps"] += count
            self._readings.counts[EMPTY_VALUES] -= count
            values = np.where(is_missing[:, None], np.nan, values)
        return values

    def _find_footer_rows(self, chunk: Chunk, values: NDArray[np.float64]) -> list[int]:
        """Return the rows without a date that hold no value, or that are labeled as totals."""
        dates, devices = chunk[self._layout.times.timestamp], chunk[self._layout.device]
        if not pa.types.is_string(dates.type):
            return []
        is_text = np.asarray(compute.match_substring_regex(dates, r"^\D*$").fill_null(True))
        is_empty = np.asarray(np.isnan(values).all(axis=1))
        if is_empty.any():
            starts_with_letter = compute.match_substring_regex(dates, r"^\W*\pL").fill_null(False)
            is_text = is_text | (is_empty & np.asarray(starts_with_letter))
        rows = np.flatnonzero(is_text)
        labels = (parse_text(cells.take(rows)).to_pylist() for cells in (dates, devices))
        return [
            row
            for row, *cells in zip(rows.tolist(), *labels, strict=True)
            if (is_empty[row] and not is_date_like(cells[0])) or find_summary_label(cells)
        ]

    def _remove_placeholders(self, days: NDArray[np.float64]) -> NDArray[np.float64]:
        """Blank a zero in the last column of an otherwise empty day, as some exports write it."""
        is_placeholder = (days == 0) & (self._offsets == self._offsets.max())
        is_placeholder &= np.isfinite(days).sum(axis=1, keepdims=True) == 1
        count = int(is_placeholder.sum())
        self._readings.counts["placeholder zeros at the end of an empty day, left as gaps"] += count
        self._readings.counts[EMPTY_VALUES] -= count
        return np.where(is_placeholder, np.nan, days)

    def _index_series(
        self, texts: list[_EncodedText], rows: NDArray[np.intp], row_count: int
    ) -> tuple[list[SeriesKey], NDArray[np.intp]]:
        """Return the distinct series in `rows`, and their indexes by [row, value column].

        `texts` holds the device, unit and channel cells of all `row_count` rows.
        """
        layout = self._layout
        columns, codes = zip(*texts, strict=True)
        shape = tuple(map(len, columns))
        combined = np.broadcast_to(np.ravel_multi_index(codes, shape), row_count)[rows]
        combinations = np.sort(compute.unique(combined))
        indexes = combinations.searchsorted(combined)
        keys = []
        for positions in zip(*np.unravel_index(combinations, shape), strict=True):
            cells = tuple(column[i] for column, i in zip(columns, positions, strict=True))
            if cells not in self._keys:
                self._keys[cells] = self._key_builder.build_keys(*cells)
            keys += self._keys[cells]
        width = 1 if layout.times.offsets else len(layout.values.indexes)
        return keys, indexes[:, None] * width + np.arange(width)
