"""Assigns a role to each column of an export, from the options, its name or its first cells."""

import re
from dataclasses import dataclass

from meshfl.errors import InputError
from meshfl.readings.importing import vocabulary
from meshfl.readings.importing.containers import Export
from meshfl.readings.importing.headers import Columns, open_export
from meshfl.readings.importing.options import ImportOptions, IntervalLabel, Unit
from meshfl.readings.importing.time_columns import (
    TimeColumns,
    take_time_columns,
    take_timestamp_column,
)
from meshfl.readings.importing.units import find_declared_unit, names_other_quantity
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
    title_units: set[Unit]
    zone_remark: str | None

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
        channel = columns.take_single(_find_direction_columns(columns), "--channel-column")
    unit = columns.take_column(None, vocabulary.UNIT_NAMES, "--ignore-column")
    if unit is None:
        unit = columns.take_single(_find_unit_columns(columns), "--ignore-column")
    times = take_time_columns(columns, timestamp, options)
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
    title_units = set(filter(None, map(_find_title_unit, title_lines)))
    remarks = [cell for index in columns.names for cell in columns.get_sample(index)[:1]]
    zone_remark = next(filter(_states_fixed_zone, [*title_lines, *remarks]), None)
    return Layout(table, times, values, device, channel, unit, title_units, zone_remark)


def _find_direction_columns(columns: Columns) -> list[int]:
    """Return the columns in which some rows say import and others export."""
    return [
        index
        for index in columns.find_by_content(
            lambda cell: not re.fullmatch(r"\w?[-\d,]*\.?\d*", cell)
        )
        if {Direction.IMPORT, Direction.EXPORT}
        <= set(map(find_direction, columns.get_sample(index)))
    ]


def _find_unit_columns(columns: Columns) -> list[int]:
    """Return the columns with cells such as "Active Import (kWh)". "W" alone is a quality flag."""
    return [
        index
        for index in columns.find_by_content(
            lambda cell: find_declared_unit(cell) or names_other_quantity(cell)
        )
        if any(find_declared_unit(cell) and len(cell) > 1 for cell in columns.get_sample(index))
    ]


def _find_title_unit(line: str) -> Unit | None:
    unit = find_declared_unit(line)
    # A lone W may be an initial or part of an address.
    if unit == Unit.W and not vocabulary.has_word(line, *vocabulary.UNIT_NAMES, "in|en|watts?"):
        return None
    # "Contracted power (kW);6" states an amount.
    return None if re.search(r"(?i)wh?\W+\d[\d.,]*\W*$", line) else unit


def _states_end_labels(line: str) -> bool:
    """Return whether `line` is like "Times are interval ending", not like "Period end: 2024-01"."""
    return (
        vocabulary.has_word(line, r"(interval+|period)?end(e|s|ing)?|fin")
        and vocabulary.has_word(line, r"(time|interval|period|hour|zeit|horodat)\w*")
        and not re.search(r"\d{4}|\d[./-]\d", line)
    )


def _states_fixed_zone(remark: str) -> bool:
    """Return whether `remark` is like "Time zone: UTC", and not like "Created 10:00 UTC"."""
    return vocabulary.has_word(remark, "utc|gmt") and not re.search(r"(?<![+\d-])\d+:\d\d", remark)
