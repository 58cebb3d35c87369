"""Assigns a role to each column of an export, from the options, its name or its first cells."""

import re
from contextlib import suppress
from dataclasses import dataclass, replace

from meshfl.errors import InputError
from meshfl.readings.cells import parse_text
from meshfl.readings.importing import known_names
from meshfl.readings.importing.cues import Topic, has_cue
from meshfl.readings.importing.headers import Columns, ColumnSamples, has_column
from meshfl.readings.importing.known_names import Quantity, find_channel, find_unit, fold_name
from meshfl.readings.importing.numbers import is_number
from meshfl.readings.importing.options import Direction, ImportOptions
from meshfl.readings.importing.time_columns import (
    TimeColumns,
    take_time_columns,
    take_timestamp_column,
)
from meshfl.readings.importing.value_columns import (
    ValueColumns,
    parse_value_header,
    take_value_columns,
)
from meshfl.readings.tables import TableFile


@dataclass(frozen=True)
class Layout:
    """Column indexes by role."""

    table: TableFile
    title_lines: list[str]
    times: TimeColumns
    values: ValueColumns
    device: int | None
    channels: list[int]
    unit: int | None
    scale: int | None
    # By column, the casefolded cells that mark a row as missing.
    missing_marks: dict[int, set[str]]
    # The first distinct cells of each column that no role and no option names.
    descriptors: dict[int, list[str]]

    def list_used_columns(self) -> list[int]:
        roles = {self.times.timestamp, self.times.time_of_day, self.device, self.unit, self.scale}
        roles.update(self.channels, self.missing_marks, self.values.headers)
        return sorted(index for index in roles if index is not None)

    def list_unused_numeric_columns(self) -> list[int]:
        return [i for i, cells in self.descriptors.items() if any(map(is_number, cells[:9]))]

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


def detect_layout(
    table: TableFile, title_lines: list[str], samples: ColumnSamples, options: ImportOptions
) -> Layout:
    if options.subtract_columns and not any(
        has_column(table, name) for name in options.subtract_columns
    ):
        # The file of a meter without generation has nothing to subtract.
        with suppress(InputError):
            layout = _assign_roles(
                table, title_lines, samples, replace(options, subtract_columns=())
            )
            directions = [header.quantity.direction for header in layout.values.headers.values()]
            if directions == [Direction.IMPORT] and not layout.list_unused_numeric_columns():
                return layout
    return _assign_roles(table, title_lines, samples, options)


def _assign_roles(
    table: TableFile, title_lines: list[str], samples: ColumnSamples, options: ImportOptions
) -> Layout:
    columns = Columns(table, samples, options)
    timestamp = take_timestamp_column(columns, options)
    device = None
    if not options.has_meter_columns:
        device_names = known_names.DEVICE_NAMES
        device = columns.take_column(options.device_column, device_names, "--device-column")
    channels = list(map(columns.get_index, options.channel_columns)) or _take_channels(columns)
    unit = columns.take_column(None, [known_names.UNIT_NAME], "--ignore-column")
    if unit is None:
        unit = columns.take_single(_find_unit_columns(columns), "--ignore-column")
    times = take_time_columns(columns, timestamp, options)
    if device is not None and not options.device_column:
        _refuse_row_numbers(columns, device, times)
    if times.offsets:
        values = _build_day_columns(table, times, options)
    else:
        values = take_value_columns(columns, device is not None, options)
    missing_marks: dict[int, set[str]] = {}
    for name, mark in options.missing_marks:
        missing_marks.setdefault(columns.get_index(name), set()).add(mark.strip().casefold())
    return Layout(
        table,
        title_lines,
        times,
        values,
        device,
        channels,
        unit,
        columns.get_index(options.scale_column) if options.scale_column else None,
        missing_marks,
        {i: columns.get_raw_sample(i) for i in columns.names if i not in values.headers},
    )


def _take_channels(columns: Columns) -> list[int]:
    indexes = columns.find_by_name(known_names.CHANNEL_NAME)
    # Many values under "Import/Export" are a signed load, and no codes.
    indexes = [
        index
        for index in indexes
        if not any("." in c and is_number(c) for c in columns.get_sample(index))
    ]
    for index in columns.find_by_name(known_names.TYPE_NAME):
        # The NEM12 suffixes Q and K are reactive, which only a column of units can confirm.
        cells = [cell for cell in columns.get_sample(index) if not re.fullmatch(r"[QK]\d", cell)]
        entries = list(map(find_channel, cells))
        if None not in entries and any(entry != Quantity() for entry in entries):
            indexes.append(index)
    for index in indexes:
        del columns.names[index]
    return indexes


def _find_unit_columns(columns: Columns) -> list[int]:
    """Return the columns that hold only units. W and MW may also be statuses or regions."""
    return [
        index
        for index in columns.names
        if all(map(find_unit, cells := columns.get_sample(index)))
        and any(fold_name(cell) in ("kw", "wh", "kwh", "mwh") for cell in cells)
    ]


def _build_day_columns(
    table: TableFile, times: TimeColumns, options: ImportOptions
) -> ValueColumns:
    if options.subtract_columns:
        raise InputError(
            f"{table.display_name}: --subtract-column does not apply to one row per day; "
            "pass --direction export, or --channel-column and --subtract-channel"
        )
    header = parse_value_header(times.column_text)
    if has_cue(times.column_text, Topic.SIGN) and header.unknown_text and not options.direction:
        raise InputError(
            f"{table.display_name}: the time columns say {times.column_text!r}; pass --direction "
            "import if positive values are load, or --direction export if they are export"
        )
    indexes = tuple(times.offsets or ())
    is_export = header.quantity.direction == Direction.EXPORT
    return ValueColumns(dict.fromkeys(indexes, header), indexes if is_export else ())


def _refuse_row_numbers(columns: Columns, device: int, times: TimeColumns) -> None:
    """Refuse a column `id` in which no value repeats, although the rows have different times."""
    table, name = columns.table, columns.table.names[device]
    time_columns = [index for index in (times.timestamp, times.time_of_day) if index is not None]
    if fold_name(name) != "id" or all(len(columns.get_sample(i)) < 2 for i in time_columns):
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
