"""Assigns a role to each column of an export, from the options, its name or its first cells."""

import re
from dataclasses import dataclass

from meshfl.errors import InputError
from meshfl.readings.cells import parse_text
from meshfl.readings.importing import vocabulary
from meshfl.readings.importing.containers import Export
from meshfl.readings.importing.direction_texts import find_direction_columns, states_export
from meshfl.readings.importing.exact_names import has_outflow_word, names_only_load
from meshfl.readings.importing.headers import Columns, open_export, remove_absent_columns
from meshfl.readings.importing.options import ImportOptions, IntervalLabel
from meshfl.readings.importing.time_columns import (
    TimeColumns,
    take_time_columns,
    take_timestamp_column,
)
from meshfl.readings.importing.timestamps import is_date_like
from meshfl.readings.importing.titles import TitleAmount, parse_titles, states_scale
from meshfl.readings.importing.unit_evidence import UnitMention, find_remark_unit, holds_only_units
from meshfl.readings.importing.units import (
    find_declared_unit,
    names_other_quantity,
    states_amount,
)
from meshfl.readings.importing.value_columns import ValueColumns, take_value_columns
from meshfl.readings.importing.vocabulary import find_direction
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
    # No cell of the column `unit` is a name.
    has_only_units: bool
    # What the title lines or a column of remarks say about all rows.
    title_units: list[UnitMention]
    title_amounts: list[TitleAmount]
    zone_remark: str | None
    # Cells and title lines that resemble export or generation, but change no sign.
    outflow_remarks: list[str]
    # The columns that the options name, but that only other tables may have.
    absent_columns: list[str]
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
    present, absent = remove_absent_columns(table, options)
    try:
        layout = _assign_roles(table, title_lines, present, absent)
    except InputError as error:
        if not absent:
            raise
        raise InputError(f"{error}; it has no column {absent[0]!r}") from error
    if absent and _may_replace_absent_column(layout, present):
        for name in (name for name in absent if name not in options.ignore_columns):
            table.require_column(name)
    return layout


def _may_replace_absent_column(layout: Layout, options: ImportOptions) -> bool:
    """Return whether a column that `options` do not name is unused or has no exact name."""
    names, values = layout.table.names, layout.values
    if not all(names_other_quantity(names[index]) for index in layout.unused_numeric_columns):
        return True
    if options.value_columns or layout.times.offsets:
        return False
    detected = set(values.indexes).difference(values.subtracted)
    is_detected_export = not (detected or options.subtract_columns)
    return (
        values.are_meters
        or is_detected_export
        or not all(names_only_load(names[index], vocabulary.IMPORT_WORDS) for index in detected)
    )


def _assign_roles(
    table: TableFile, title_lines: list[str], options: ImportOptions, absent_columns: list[str]
) -> Layout:
    columns = Columns(table, options)
    timestamp = take_timestamp_column(columns, options)
    device = None
    if not options.has_meter_columns:
        device_names = vocabulary.DEVICE_NAMES
        device = columns.take_column(options.device_column, device_names, "--device-column")
    channel_names = vocabulary.CHANNEL_NAMES
    channel = columns.take_column(options.channel_column, channel_names, "--channel-column")
    outflow_remarks: list[str] = []
    if channel is None:
        candidates, outflow_remarks = find_direction_columns(columns, device)
        channel = columns.take_single(candidates, "--channel-column")
    unit = columns.take_column(None, vocabulary.UNIT_NAMES, "--ignore-column")
    if unit is None:
        unit = columns.take_single(_find_unit_columns(columns), "--ignore-column")
    has_only_units = unit is not None and holds_only_units(
        table.names[unit], columns.get_sample(unit)
    )
    times = take_time_columns(columns, timestamp, options)
    if device is not None and not options.device_column:
        _refuse_row_numbers(columns, device, times)
    end_remark = next(filter(_states_end_labels, title_lines), None)
    if end_remark and times.label == IntervalLabel.START and not options.interval_label:
        raise InputError(
            f"{table.display_name} says {end_remark!r}; "
            "pass --interval-label end or --interval-label start"
        )
    if not options.unit and (scale_remark := next(filter(states_scale, title_lines), None)):
        raise InputError(
            f"{table.display_name} says {scale_remark[:80]!r}, so the unit may have a multiplier; "
            "pass --unit, after converting the values if no unit fits"
        )
    if times.offsets:
        values = ValueColumns(list(times.offsets))
    else:
        values = take_value_columns(columns, device is not None, options)
    if channel is None and not (values.subtracted or options.value_columns):
        value_name = table.names[values.indexes[0]]
        if len(values.indexes) == 1 and not find_direction(value_name):
            _refuse_export_title(table, title_lines, value_name)
        outflow_remarks += filter(has_outflow_word, title_lines)
    cells = [
        (name, cell) for i, name in columns.names.items() for cell in columns.get_sample(i)[:1]
    ]
    remarks = [cell for _, cell in cells]
    title_units, title_amounts = parse_titles(
        [*title_lines, *(f"{name};{cell}" for name, cell in cells if states_amount(cell))]
    )
    zone_remark = next(filter(_states_fixed_zone, [*title_lines, *remarks]), None)
    zone_remark = zone_remark or _find_zone_cell(columns, options)
    numeric = columns.find_by_content(lambda cell: re.fullmatch(r"[-+]?[\d.,]+", cell))
    unused = sorted(set(numeric).difference(values.indexes, columns.find_by_content(is_date_like)))
    return Layout(
        table,
        times,
        values,
        device,
        channel,
        unit,
        has_only_units,
        title_units,
        title_amounts,
        zone_remark,
        outflow_remarks,
        absent_columns,
        unused,
    )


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


def _refuse_export_title(table: TableFile, title_lines: list[str], value_name: str) -> None:
    for line in filter(states_export, title_lines):
        raise InputError(
            f"{table.display_name} says {line[:80]!r}; pass column {value_name!r} as "
            "--subtract-column to import it as negative load, or as --value-column to keep its sign"
        )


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
