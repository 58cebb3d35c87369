"""Reads a table of any layout into RawReadings."""

import re

import numpy as np
import pyarrow as pa
import pyarrow.compute as compute
from numpy.typing import NDArray

from meshfl.readings.cells import (
    NO_TIMESTAMP,
    check_present,
    encode_text,
    parse_text,
)
from meshfl.readings.identifiers import normalize_identifier
from meshfl.readings.importing.containers import Export
from meshfl.readings.importing.direction_texts import refuse_direction_code
from meshfl.readings.importing.layouts import detect_layout
from meshfl.readings.importing.numbers import NumberParser
from meshfl.readings.importing.options import ImportOptions, IntervalLabel, Unit
from meshfl.readings.importing.records import (
    EMPTY_VALUES,
    Channel,
    Clock,
    RawReadings,
    RawSeries,
    SeriesKey,
)
from meshfl.readings.importing.row_times import Chunk, RowTimeParser, mark_overflow
from meshfl.readings.importing.unit_evidence import (
    UnitMention,
    choose_unit,
    find_cell_unit,
    find_channel_unit,
    find_meter_units,
    find_quantity_unit,
)
from meshfl.readings.importing.units import (
    MissingUnit,
    find_interval_seconds,
    find_unit,
    names_other_quantity,
    strip_unit_suffix,
)
from meshfl.readings.importing.vocabulary import (
    ENERGY_WORDS,
    REGISTER_WORDS,
    Direction,
    find_direction,
    has_word,
)
from meshfl.readings.series import DAY_SECONDS, measure_interval
from meshfl.readings.topology import find_summary_label

_ROUNDED_IDENTIFIER = re.compile(r"\d([.,]\d+)?e\+\d\d", re.IGNORECASE)

# A result of encode_text, and that of an absent column, which broadcasts to any row count.
_EncodedText = tuple[list[str], NDArray[np.int32]]
_NO_TEXT: _EncodedText = [""], np.zeros(1, np.int32)


class TableReader:
    def __init__(self, export: Export, options: ImportOptions, readings: RawReadings) -> None:
        self._export = export
        self._options = options
        self._readings = readings
        self._layout = layout = detect_layout(export, options)
        self._table = table = layout.table
        self._times = RowTimeParser(layout, options, readings)
        self._numbers = NumberParser(table, layout.values.indexes, options.decimal_mark)
        self._offsets = np.array(list((layout.times.offsets or {0: 0}).values()))
        self._interval = layout.times.numbered_seconds or measure_interval(self._offsets)
        self._header_units = self._find_header_units()
        self._keys: dict[tuple[str, str, str], list[SeriesKey]] = {}

    @property
    def has_meter_identifiers(self) -> bool:
        return self._layout.device is not None or self._layout.values.are_meters

    def read_rows(self) -> None:
        layout = self._layout
        self._readings.add_note(layout.describe_roles())
        self._readings.has_subtracted_column |= bool(layout.values.subtracted)
        if layout.outflow_remarks:
            self._readings.add_note(
                f"Text such as {layout.outflow_remarks[0][:80]!r} was not taken as a direction "
                "(--channel-column, --subtract-column)."
            )
        columns = layout.list_used_columns()
        unused = sorted(set(range(len(self._table.names))).difference(columns))
        if names := [name for index in unused if (name := self._table.names[index])]:
            self._readings.add_note(f"Unused columns: {', '.join(map(repr, names))}.")
        if names := [repr(self._table.names[index]) for index in layout.unused_numeric_columns]:
            self._readings.add_finding(f"columns of numbers that are not load: {', '.join(names)}")
        if names := [repr(self._table.names[index]) for index in layout.values.homonyms]:
            self._readings.add_note(
                f"Taken as names of meters, not as quantities or units: {', '.join(names)} "
                "(--ignore-column)."
            )
        for arrays in self._table.read_chunks(columns):
            chunk: Chunk = dict(zip(columns, arrays, strict=True))
            chunk[None] = pa.repeat("", len(arrays[0]))
            if len(arrays[0]):
                self._read_chunk(chunk)
        self._times.check_label()

    def _read_chunk(self, chunk: Chunk) -> None:
        layout = self._layout
        values = self._numbers.parse_columns([chunk[index] for index in layout.values.indexes])
        if footer_rows := self._find_footer_rows(chunk, values):
            count = int(np.isfinite(values[footer_rows]).any(axis=1).sum())
            self._readings.counts["summary rows, skipped"] += count
            rows = np.delete(np.arange(len(values)), footer_rows)
            chunk, values = (
                {index: cells.take(rows) for index, cells in chunk.items()},
                values[rows],
            )
        seconds, clocks = self._times.parse_chunk(chunk)
        is_blank = seconds == NO_TIMESTAMP
        check_present(self._table, is_blank[:, None], values, "timestamp")
        texts = [
            _NO_TEXT if index is None else encode_text(chunk[index])
            for index in (layout.device, layout.channel, layout.unit)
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

    def _find_footer_rows(self, chunk: Chunk, values: NDArray[np.float64]) -> list[int]:
        """Return the rows without a date that hold no value, or that are labeled as totals."""
        dates, devices = chunk[self._layout.times.timestamp], chunk[self._layout.device]
        if not pa.types.is_string(dates.type):
            return []
        has_digit = compute.match_substring_regex(dates, r"\d").fill_null(False)
        rows = np.flatnonzero(~np.asarray(has_digit))
        labels = (parse_text(cells.take(rows)).to_pylist() for cells in (dates, devices))
        return [
            row
            for row, *cells in zip(rows.tolist(), *labels, strict=True)
            if np.isnan(values[row]).all() or find_summary_label(cells)
        ]

    def _remove_placeholders(self, days: NDArray[np.float64]) -> NDArray[np.float64]:
        """Blank the zeros of a mostly empty day, and a zero at either end that adjoins a gap."""
        is_empty, is_zero = np.isnan(days), days == 0
        is_placeholder = is_zero & (is_empty | is_zero).all(axis=1, keepdims=True)
        is_placeholder &= is_empty.mean(axis=1, keepdims=True) > 0.5
        order = self._offsets.argsort()
        for column, neighbor in (order[:2], order[:-3:-1]):
            is_only_zero = is_zero[:, column] & (is_zero.sum(axis=1) == 1)
            is_placeholder[:, column] |= is_only_zero & is_empty[:, neighbor]
        count = int(is_placeholder.sum())
        self._readings.counts["placeholder zeros beside empty cells, left as gaps"] += count
        self._readings.counts[EMPTY_VALUES] -= count
        return np.where(is_placeholder, np.nan, days)

    def _index_series(
        self, texts: list[_EncodedText], rows: NDArray[np.intp], row_count: int
    ) -> tuple[list[SeriesKey], NDArray[np.intp]]:
        """Return the distinct series in `rows`, and their indexes by [row, value column].

        `texts` holds the device, channel and unit cells of all `row_count` rows.
        """
        layout = self._layout
        (devices, channels, units), codes = zip(*texts, strict=True)
        shape = (len(devices), len(channels), len(units))
        combined = np.broadcast_to(np.ravel_multi_index(codes, shape), row_count)[rows]
        combinations = np.sort(compute.unique(combined))
        indexes = combinations.searchsorted(combined)
        keys = []
        for device, channel, unit in zip(*np.unravel_index(combinations, shape), strict=True):
            cells = devices[device], channels[channel], units[unit]
            if cells not in self._keys:
                self._keys[cells] = self._build_keys(*cells)
            keys += self._keys[cells]
        width = 1 if layout.times.offsets else len(layout.values.indexes)
        return keys, indexes[:, None] * width + np.arange(width)

    def _build_keys(self, device_cell: str, channel_cell: str, unit_cell: str) -> list[SeriesKey]:
        """Return the series of each value column, or the one series of a row per day."""
        if _ROUNDED_IDENTIFIER.fullmatch(device_cell):
            raise self._table.build_value_error(
                device_cell,
                "is a meter identifier that a spreadsheet has rounded; export that column as "
                "text, or pass another --device-column",
            )
        values, times = self._layout.values, self._layout.times
        indexes = values.indexes[:1] if times.offsets else values.indexes
        keys = []
        for index in indexes:
            header = self._table.names[index]
            meter = normalize_identifier(header if values.are_meters else device_cell)
            is_subtracted = index in values.subtracted
            # A lone column is the same channel in all files, however they spell its header.
            lone_column = "export" if is_subtracted else ""
            column = header if len(indexes) > 1 and not values.are_meters else lone_column
            suffix = header.removeprefix(strip_unit_suffix(header))
            quantity = suffix if index in values.homonyms else header
            mention = self._header_units[index]
            unit, unit_seconds = self._find_stated_unit(unit_cell, channel_cell, quantity, mention)
            if values.are_meters and mention and (mention.is_explicit or mention.unit == unit):
                meter = strip_unit_suffix(meter)
            is_named_net = has_word(quantity, r"net|netto\w*")
            key = SeriesKey(
                source=self._table.display_name,
                device_id=meter or normalize_identifier(self._export.default_device_id),
                channel=Channel(normalize_identifier(channel_cell), column, is_subtracted),
                unit=unit,
                label=times.label,
                interval_seconds=self._interval,
                counts_from_midnight=bool(times.offsets or times.numbered_seconds),
                is_named_register=has_word(quantity, REGISTER_WORDS),
                has_numbered_intervals=times.has_numbered_columns or bool(times.numbered_seconds),
                shares_rows=values.are_meters and len(indexes) > 1,
                is_named_import=find_direction(quantity) == Direction.IMPORT and not is_named_net,
                unit_seconds=unit_seconds,
            )
            if self._layout.channel is not None and unit != MissingUnit.OTHER_QUANTITY:
                refuse_direction_code(
                    self._table, self._layout.channel, key.channel.name, self._options
                )
            keys.append(key)
        return keys

    def _find_header_units(self) -> dict[int, UnitMention | None]:
        values = self._layout.values
        headers = [self._table.names[index] for index in values.indexes]
        mentions = (
            find_meter_units(headers) if values.are_meters else map(find_quantity_unit, headers)
        )
        return dict(zip(values.indexes, mentions, strict=True))

    def _find_stated_unit(
        self, cell: str, channel: str, header: str, header_unit: UnitMention | None
    ) -> tuple[Unit | MissingUnit, int | None]:
        """Return the unit, and the seconds of an interval that it states."""
        if any(map(names_other_quantity, (f"({cell})", channel))):
            return MissingUnit.OTHER_QUANTITY, None
        if cell and not (find_unit(cell) or self._options.unit):
            raise self._table.build_value_error(
                cell, f"is not one of the units {', '.join(Unit)}; remove those rows or pass --unit"
            )
        cell_unit = find_cell_unit(cell, self._layout.has_only_units)
        row_units = [unit for unit in (cell_unit, find_channel_unit(channel)) if unit]
        if not row_units and names_other_quantity(header) and not self._layout.values.are_meters:
            return MissingUnit.OTHER_QUANTITY, None
        mentions = [*row_units, *filter(None, [header_unit])]
        titles, source = self._layout.title_units, self._table.display_name
        if chosen := choose_unit(mentions, titles, self._options.unit, source):
            if chosen in titles:
                self._readings.add_note(f"A title line names the unit {chosen.unit} (--unit).")
            return chosen.unit, find_interval_seconds(chosen.text)
        is_energy = has_word(header, ENERGY_WORDS)
        return (MissingUnit.UNSTATED_ENERGY if is_energy else MissingUnit.UNSTATED), None
