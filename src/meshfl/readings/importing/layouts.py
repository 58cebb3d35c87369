"""Assigns a role to each column of an export, from the options, its name or its first cells."""

import re
from contextlib import suppress
from dataclasses import dataclass, replace

from meshfl.errors import InputError
from meshfl.readings.cells import parse_text
from meshfl.readings.importing import vocabulary
from meshfl.readings.importing.containers import Export
from meshfl.readings.importing.direction_texts import (
    find_direction_columns,
    refuse_direction_beside_channel,
    states_export,
    states_import,
)
from meshfl.readings.importing.exact_names import find_exact_direction, has_outflow_word
from meshfl.readings.importing.headers import Columns, has_column, open_export
from meshfl.readings.importing.options import ImportOptions, IntervalLabel
from meshfl.readings.importing.time_columns import (
    TimeColumns,
    take_time_columns,
    take_timestamp_column,
)
from meshfl.readings.importing.timestamps import is_date_like
from meshfl.readings.importing.titles import parse_titles, states_scale
from meshfl.readings.importing.unit_evidence import UnitMention, find_remark_unit, holds_only_units
from meshfl.readings.importing.units import (
    find_declared_unit,
    names_other_quantity,
    states_amount,
)
from meshfl.readings.importing.value_columns import ValueColumns, take_value_columns
from meshfl.readings.importing.vocabulary import Direction, find_direction
from meshfl.readings.tables import TableFile

_NUMBER = re.compile(r"[-+]?[\d.,][\d.,'\u2019\s]*([eE][-+]?\d+)?")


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
    zone_remark: str | None
    # Cells and title lines that resemble export or generation, but change no sign.
    outflow_remarks: list[str]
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
    if options.subtract_columns and not any(
        has_column(table, name) for name in options.subtract_columns
    ):
        # The file of a meter without generation has nothing to subtract.
        with suppress(InputError):
            layout = _assign_roles(table, title_lines, replace(options, subtract_columns=()))
            if _has_only_consumption(layout):
                return layout
    return _assign_roles(table, title_lines, options)


def _has_only_consumption(layout: Layout) -> bool:
    first, *others = *layout.values.indexes, *layout.unused_numeric_columns
    return not others and find_exact_direction(layout.table.names[first]) == Direction.IMPORT


def _assign_roles(table: TableFile, title_lines: list[str], options: ImportOptions) -> Layout:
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
    if times.offsets and options.subtract_columns:
        raise InputError(
            f"{table.display_name}: --subtract-column does not apply to one row per day; "
            "pass --channel-column and --subtract-channel"
        )
    if times.offsets:
        values = ValueColumns(list(times.offsets))
    else:
        values = take_value_columns(columns, device is not None, options)
    has_directed_channel = channel is not None and (
        options.add_channels
        or options.subtract_channels
        or any(map(find_direction, columns.get_sample(channel)))
    )
    if channel is not None and not has_directed_channel:
        refuse_direction_beside_channel(columns, device)
    if not has_directed_channel:
        _check_title_direction(table, title_lines, times, values, channel, options)
    if channel is None and not (values.subtracted or options.value_columns):
        outflow_remarks += filter(has_outflow_word, title_lines)
    cells = [
        (name, cell) for i, name in columns.names.items() for cell in columns.get_sample(i)[:1]
    ]
    remarks = [cell for _, cell in cells]
    title_units = parse_titles(
        [*title_lines, *(f"{name};{cell}" for name, cell in cells if states_amount(cell))]
    )
    zone_remark = next(filter(_states_fixed_zone, [*title_lines, *remarks]), None)
    zone_remark = zone_remark or _find_zone_cell(columns, options)
    numeric = columns.find_by_content(_NUMBER.fullmatch)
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
        zone_remark,
        outflow_remarks,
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


def _check_title_direction(
    table: TableFile,
    title_lines: list[str],
    times: TimeColumns,
    values: ValueColumns,
    channel: int | None,
    options: ImportOptions,
) -> None:
    """Refuse a title that contradicts the sign with which all `values` would be imported."""
    name = table.names[values.indexes[0]]
    is_undirected = len(values.indexes) == 1 and not find_direction(name)
    line = next(filter(states_export, title_lines), None)
    if channel is not None and not values.subtracted:
        advice = "pass each channel as --subtract-channel if it is export, or else as --add-channel"
    elif times.offsets or values.are_meters:
        remedy = (
            "add a column 'Channel' with 'Export' in every row (--channel-column)"
            if times.offsets
            else "negate them (no flag negates --meter-columns), so that they are load"
        )
        advice = (
            f"if the values are export, {remedy}; if they are load, replace the direction in "
            "that line with 'Load', and keep its unit"
        )
    elif is_undirected and values.subtracted and not line:
        line = next(filter(states_import, title_lines), None)
        advice = (
            f"--subtract-column would negate its column {name!r}; omit the flag and add "
            "'Export' to that header in the files of export"
        )
    elif is_undirected and not (values.subtracted or options.value_columns):
        advice = (
            f"if column {name!r} is export, add 'Export' to its header; pass it as "
            "--subtract-column only if it is export in every file, or as --value-column only "
            "if it is load in every file"
        )
    else:
        return
    if line:
        raise InputError(f"{table.display_name} says {line[:80]!r}; {advice}")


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
