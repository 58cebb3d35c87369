"""Finds an export's header and the role of each of its columns."""

import re
from dataclasses import dataclass, field
from pathlib import Path

import pyarrow.compute as compute

from meshfl.errors import InputError
from meshfl.readings.cells import NULL_WORDS, clean_numbers
from meshfl.readings.importing.options import ImportOptions, IntervalLabel
from meshfl.readings.importing.timestamps import is_date_like, parse_time_of_day
from meshfl.readings.importing.units import find_unit, split_unit_suffix
from meshfl.readings.series import DAY_SECONDS
from meshfl.readings.tables import TableFile, normalize_name, open_table

# Patterns for normalized column names, in order of preference.
_ID_SUFFIX = "(id|no|nr|number|name|code)?"
_DEVICE_NAMES = (
    "deviceid",
    f"(device|meter|meteringpoint|sensor|lcl|nmi|mpan){_ID_SUFFIX}",
    f"(customer|household|client|building|site|(zone)?substation|feeder|account){_ID_SUFFIX}",
    "id",
)
_END_NAME = "(interval|period|hour|time|date|datetime)?end(ing)?(time|timestamp|datetime)?(utc)?"
_TIMESTAMP_NAMES = (
    "timestamp",
    "utc(timestamp|datetime)|(timestamp|datetime)(utc|gmt)",
    "(local|read|reading)?(timestamp|datetime)(local)?|tstp|ts",
    "(reading|read|interval|settlement|start)?date|datum",
    "(interval|period)?(start|begin)(time|timestamp|datetime)?(utc)?|from",
    _END_NAME,
    "(local|utc|read|reading)?time(utc|local)?",
    "day",
)
_TIME_NAMES = ("(local|start|read|reading)?time(ofday|utc)?|uhrzeit|(interval)?start", _END_NAME)
_VALUE_NAME = (
    "(net|active)?(load|power|demand|consumption|energy|usage|value|reading)|[km]?wh|[km]w"
)
_CHANNEL_NAMES = ("consumptioncategory|channel",)
_UNIT_NAMES = ("units?|uom|unitofmeasure",)
_CALENDAR_NAME = "year|month|day|weekday|dayofweek|index|unnamed0|"


@dataclass
class Layout:
    """Column indexes by role."""

    table: TableFile
    timestamp: int
    time_of_day: int | None = None
    device: int | None = None
    channel: int | None = None
    unit: int | None = None
    values: list[int] = field(default_factory=list)
    # With one row per day: the seconds since midnight that label each of `values`.
    time_offsets: list[int] | None = None
    has_meter_columns: bool = False
    label: IntervalLabel = IntervalLabel.START

    def list_used_columns(self) -> list[int]:
        roles = {self.timestamp, self.time_of_day, self.device, self.channel, self.unit}
        return sorted(index for index in {*roles, *self.values} if index is not None)

    def describe_roles(self) -> str:
        names = self.table.names
        meter = "the file name" if self.device is None else repr(names[self.device])
        if self.time_offsets:
            shape = f"one row per day with {len(self.values)} time columns, meters from {meter}"
        elif self.has_meter_columns:
            shape = "one column per meter"
        else:
            shape = f"long table, meters from {meter}, values from {names[self.values[0]]!r}"
        return f"Layout: {shape}; times label the interval's {self.label} (--interval-label)."


class _UnassignedColumns:
    def __init__(self, table: TableFile, options: ImportOptions) -> None:
        self._table = table
        self.names = {index: normalize_name(name) for index, name in enumerate(table.names)}
        for name in (
            *(options.device_column, options.timestamp_column, options.time_column),
            *(options.value_column, options.channel_column, *options.ignore_columns),
        ):
            if name is not None:
                self.names.pop(table.require_column(name), None)

    def take_column(self, given: str | None, patterns: tuple[str, ...], flag: str) -> int | None:
        """Return the column named `given`, or else the match of the earliest of `patterns`."""
        if given is not None:
            return self._table.require_column(given)
        for pattern in patterns:
            matches = self.find_columns(pattern)
            if len(matches) > 1:
                raise _build_choice_error(self._table, matches, flag)
            if matches:
                del self.names[matches[0]]
                return matches[0]
        return None

    def find_columns(self, pattern: str) -> list[int]:
        return [index for index, name in self.names.items() if re.fullmatch(pattern, name)]


def detect_layout(path: Path, options: ImportOptions) -> Layout:
    table = open_table(
        path,
        lambda cells, following: _is_header(cells, following, options),
        "that names a timestamp column; add a header line or pass --timestamp-column",
    )
    columns = _UnassignedColumns(table, options)
    # An exported index column has no name.
    patterns = _TIMESTAMP_NAMES if table.names[0] else (*_TIMESTAMP_NAMES, "")
    timestamp = columns.take_column(options.timestamp_column, patterns, "--timestamp-column")
    if timestamp is None:
        raise _build_choice_error(table, list(columns.names), "--timestamp-column")
    layout = Layout(table, timestamp)
    layout.device = columns.take_column(options.device_column, _DEVICE_NAMES, "--device-column")
    layout.channel = columns.take_column(options.channel_column, _CHANNEL_NAMES, "--channel-column")
    layout.unit = columns.take_column(None, _UNIT_NAMES, "--ignore-column")
    if options.value_column is None and _assign_time_columns(layout, columns, options):
        return layout
    if options.time_column or re.search("(date|datum|day)$", table.names[timestamp].lower()):
        layout.time_of_day = columns.take_column(options.time_column, _TIME_NAMES, "--time-column")
    time_name = table.names[timestamp if layout.time_of_day is None else layout.time_of_day]
    is_end = re.fullmatch(_END_NAME, normalize_name(time_name))
    layout.label = options.interval_label or (IntervalLabel.END if is_end else IntervalLabel.START)
    _assign_value_columns(layout, columns, options)
    return layout


def _is_header(cells: list[str], following: list[str], options: ImportOptions) -> bool:
    names = [normalize_name(cell) for cell in cells if cell]
    if len(cells) < 2 or any(map(is_date_like, cells[:20])):
        return False
    given = options.timestamp_column
    pattern = "|".join((*_TIMESTAMP_NAMES, re.escape(normalize_name(given or "timestamp"))))
    if len(names) >= 2 and any(re.fullmatch(pattern, name) for name in names):
        return True
    return (
        len(names) >= len(following) - 1
        and all(cells[1 : len(following)])
        and any(map(is_date_like, following[:20]))
        and any(
            re.fullmatch(r"[-+\d.,]+", cell) or cell.lower() in NULL_WORDS for cell in following
        )
    )


def _assign_time_columns(
    layout: Layout, columns: _UnassignedColumns, options: ImportOptions
) -> bool:
    """Recognize one row per day, with headers such as "00:30" or "00:00-00:30"."""
    parts = {i: re.split(r"\s*[-\u2013]\s*", layout.table.names[i]) for i in columns.names}
    times = {i: time for i in parts if (time := parse_time_of_day(parts[i][0])) is not None}
    if len(times) < 2:
        return False
    layout.values, offsets = list(times), list(times.values())
    if any(len(parts[index]) == 1 for index in times):
        layout.label = options.interval_label or _infer_label(layout.table, offsets)
    if layout.label == IntervalLabel.END and DAY_SECONDS not in offsets:
        offsets = [offset or DAY_SECONDS for offset in offsets]
    layout.time_offsets = offsets
    return True


def _infer_label(table: TableFile, offsets: list[int]) -> IntervalLabel:
    if 0 not in offsets or (offsets[-1] == 0 and offsets != sorted(offsets, reverse=True)):
        return IntervalLabel.END
    if offsets == sorted(offsets) and DAY_SECONDS not in offsets:
        return IntervalLabel.START
    raise InputError(
        f"{table.path}: the column 00:00 may be the start or the end of the day; "
        "pass --interval-label start or --interval-label end"
    )


def _assign_value_columns(
    layout: Layout, columns: _UnassignedColumns, options: ImportOptions
) -> None:
    table = layout.table
    if options.value_column is not None:
        layout.values = [table.require_column(options.value_column)]
        return
    calendar = set(columns.find_columns("|".join((*_TIMESTAMP_NAMES, _CALENDAR_NAME))))
    remaining = [index for index in columns.names if index not in calendar]
    named = [
        index
        for index in remaining
        if re.fullmatch(_VALUE_NAME, normalize_name(split_unit_suffix(table.names[index])[0]))
    ]
    if layout.device is None and remaining and not named:
        layout.values = _select_numeric_columns(table, remaining) or remaining
        layout.has_meter_columns = True
        return
    with_unit = [index for index in remaining if find_unit(table.names[index])]
    layout.values = columns.find_columns("loadkw") or sorted({*named, *with_unit}) or remaining
    if len(layout.values) != 1:
        raise _build_choice_error(table, layout.values, "--value-column")


def _select_numeric_columns(table: TableFile, columns: list[int]) -> list[int]:
    """Drop the columns, such as remarks, that start with words and without any number."""
    numeric = []
    for index, cells in zip(columns, next(table.read_chunks(columns), []), strict=False):
        is_number = compute.match_substring_regex(clean_numbers(cells[:1000]), r"^\W*\d")
        if is_number.true_count or not is_number.false_count:
            numeric.append(index)
    return numeric


def _build_choice_error(table: TableFile, candidates: list[int], flag: str) -> InputError:
    names = [table.names[index] for index in candidates] or table.names
    return InputError(f"{table.path}: cannot choose among the columns {names[:12]}; pass {flag}")
