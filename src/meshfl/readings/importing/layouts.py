"""Assigns a role to each column of an export, from the options, its name or its first cells."""

import re
from dataclasses import dataclass

import numpy as np

from meshfl.errors import InputError
from meshfl.readings.cells import encode_text, parse_text
from meshfl.readings.importing import vocabulary
from meshfl.readings.importing.containers import Export
from meshfl.readings.importing.exact_names import (
    find_exact_direction,
    names_only_flow,
    resembles_outflow_channel,
)
from meshfl.readings.importing.headers import Columns, open_export
from meshfl.readings.importing.options import ImportOptions, IntervalLabel
from meshfl.readings.importing.time_columns import (
    TimeColumns,
    take_time_columns,
    take_timestamp_column,
)
from meshfl.readings.importing.timestamps import is_date_like
from meshfl.readings.importing.unit_evidence import UnitMention, find_remark_unit, find_title_units
from meshfl.readings.importing.units import (
    find_declared_unit,
    names_other_quantity,
    states_amount,
)
from meshfl.readings.importing.value_columns import ValueColumns, take_value_columns
from meshfl.readings.importing.vocabulary import Direction, find_direction
from meshfl.readings.tables import TableFile


@dataclass(frozen=True)
class Layout:
    """Column indexes by role."""

    table: TableFile
    times: TimeColumns
    values: ValueColumns
    device: int | None
    channel: int | None
    unit: int | None
    # What the title lines or a column of remarks say about all rows.
    title_units: list[UnitMention]
    zone_remark: str | None
    # The columns with numbers that no role and no option names.
    unused_numeric_columns: list[int]

    def list_used_columns(self) -> list[int]:
        roles = {self.times.timestamp, self.times.time_of_day, self.device, self.channel, self.unit}
        return sorted(index for index in {*roles, *self.values.indexes} if index is not None)

    def describe_roles(self) -> str:
        names, values = self.table.names, self.values
        meter = "the file name" if self.device is None else repr(names[self.device])
        if self.times.offsets:
            shape = f"one row per day with {len(values.indexes)} time columns, meters from {meter}"
        elif values.are_meters:
            shape = f"one column per meter, such as {names[values.indexes[0]]!r}"
        else:
            sources = ", ".join(repr(names[index]) for index in values.indexes)
            shape = f"long table, meters from {meter}, values from {sources}"
        return f"Layout: {shape}; times label the interval's {self.times.label} (--interval-label)."


def detect_layout(export: Export, options: ImportOptions) -> Layout:
    table, title_lines = open_export(export, options)
    columns = Columns(table, options)
    timestamp = take_timestamp_column(columns, options)
    device = None
    if not options.has_meter_columns:
        device_names = vocabulary.DEVICE_NAMES
        device = columns.take_column(options.device_column, device_names, "--device-column")
    channel_names = vocabulary.CHANNEL_NAMES
    channel = columns.take_column(options.channel_column, channel_names, "--channel-column")
    if channel is None:
        channel = columns.take_single(_find_direction_columns(columns, device), "--channel-column")
    unit = columns.take_column(None, vocabulary.UNIT_NAMES, "--ignore-column")
    if unit is None:
        unit = columns.take_single(_find_unit_columns(columns), "--ignore-column")
    times = take_time_columns(columns, timestamp, options)
    if device is not None and not options.device_column:
        _refuse_row_numbers(columns, device, times)
    end_remark = next(filter(_states_end_labels, title_lines), None)
    if end_remark and times.label == IntervalLabel.START and not options.interval_label:
        raise InputError(
            f"{table.display_name} says {end_remark!r}; "
            "pass --interval-label end or --interval-label start"
        )
    if times.offsets:
        values = ValueColumns(list(times.offsets))
    else:
        values = take_value_columns(columns, device is not None, options)
    title_units = [unit for line in title_lines for unit in find_title_units(line)]
    remarks = [cell for index in columns.names for cell in columns.get_sample(index)[:1]]
    title_units += [
        unit for cell in filter(states_amount, remarks) for unit in find_title_units(cell)
    ]
    zone_remark = next(filter(_states_fixed_zone, [*title_lines, *remarks]), None)
    zone_remark = zone_remark or _find_zone_cell(columns, options)
    numeric = columns.find_by_content(lambda cell: re.fullmatch(r"[-+]?[\d.,]+", cell))
    unused = sorted(set(numeric).difference(values.indexes, columns.find_by_content(is_date_like)))
    return Layout(table, times, values, device, channel, unit, title_units, zone_remark, unused)


def _refuse_row_numbers(columns: Columns, device: int, times: TimeColumns) -> None:
    """Refuse a column `id` in which no value repeats, although the rows have different times."""
    table, name = columns.table, columns.table.names[device]
    time_columns = [index for index in (times.timestamp, times.time_of_day) if index is not None]
    if vocabulary.fold_name(name) != "id" or all(
        len(columns.get_sample(i)) < 2 for i in time_columns
    ):
        return
    seen: set[str] = set()
    for (column,) in table.read_chunks([device]):
        for cell in filter(None, parse_text(column).to_pylist()):
            if cell in seen:
                return
            seen.add(cell)
    raise InputError(
        f"{table.display_name}: no value of column {name!r} repeats; pass --ignore-column {name} "
        f"if it numbers the rows, or --device-column {name} if each row is another meter"
    )


def _find_direction_columns(columns: Columns, device: int | None) -> list[int]:
    """Return the columns whose cells are exact directions. Refuse those that resemble one."""
    indexes = []
    for index in columns.find_by_content(lambda cell: not re.fullmatch(r"\w?[-\d,]*\.?\d*", cell)):
        cells = [cell for cell in columns.get_sample(index) if not names_other_quantity(cell)]
        if not (outflows := list(filter(resembles_outflow_channel, cells))):
            continue
        has_import = Direction.IMPORT in map(find_direction, cells)
        # A text that is constant for each meter may describe it, as a department "Export" does.
        is_channel = has_import and _varies_within_meter(columns.table, device, index)
        if all(map(find_exact_direction, cells)) and (
            is_channel or all(map(find_remark_unit, outflows))
        ):
            indexes.append(index)
        elif suspects := [
            cell
            for cell in outflows
            if is_channel or find_remark_unit(cell) or names_only_flow(cell)
        ]:
            inexact = [cell for cell in cells if not find_exact_direction(cell)]
            examples = " and ".join(map(repr, dict.fromkeys([suspects[0], *inexact[:1]])))
            raise InputError(
                f"{columns.table.display_name}: column {columns.names[index]!r} says "
                f"{examples}; pass it as --channel-column to import "
                "negative load, or as --ignore-column"
            )
    return indexes


def _varies_within_meter(table: TableFile, device: int | None, column: int) -> bool:
    """Return whether one meter has two texts in `column`, which has several in the whole table."""
    if device is None:
        return True
    first_cells: dict[str, str] = {}
    for chunk in table.read_chunks([device, column]):
        (meters, meter_codes), (cells, cell_codes) = map(encode_text, chunk)
        for code in np.unique(meter_codes.astype(np.int64) * len(cells) + cell_codes).tolist():
            meter, cell = meters[code // len(cells)], cells[code % len(cells)]
            if cell and first_cells.setdefault(meter, cell) != cell:
                return True
    return False


def _find_unit_columns(columns: Columns) -> list[int]:
    """Return the columns with cells such as "Active Import (kWh)". "W" alone is a quality flag."""
    return [
        index
        for index in columns.find_by_content(
            lambda cell: (
                find_declared_unit(cell) or names_other_quantity(cell) or _has_exact_unit(cell)
            )
        )
        if any(find_remark_unit(cell) for cell in columns.get_sample(index) if len(cell) > 1)
    ]


def _has_exact_unit(cell: str) -> bool:
    mention = find_remark_unit(cell)
    return mention is not None and mention.is_explicit


def _find_zone_cell(columns: Columns, options: ImportOptions) -> str | None:
    """Describe a cell of a column of zones or offsets, unless all name the fleet's."""
    for index in columns.find_by_name(r"(utc|gmt|tz|timezone)offset\w*|timezone|tz"):
        for cell in columns.get_sample(index):
            if cell != options.time_zone:
                return f"time zone {cell}"
    return None


def _states_end_labels(line: str) -> bool:
    """Return whether `line` is like "Times are interval ending", not like "Period end: 2024-01"."""
    return (
        vocabulary.has_word(line, r"(interval+|period)?end(e|s|ing)?|fin")
        and vocabulary.has_word(line, r"(time|interval|period|hour|zeit|horodat)\w*")
        and not re.search(r"\d{4}|\d[./-]\d", line)
    )


def _states_fixed_zone(remark: str) -> bool:
    """Return whether `remark` is like "Time zone: UTC", and not like "Created 10:00 UTC"."""
    return vocabulary.has_word(remark, "utc|gmt") and not re.search(
        r"(?<![+\d\u2010-\u2015\u2212-])\d+:\d\d", remark
    )
