"""Decides which columns of an export give a reading's time, and which end of its interval."""

import re
from dataclasses import dataclass

import numpy as np

from meshfl.errors import InputError
from meshfl.readings.cells import encode_text
from meshfl.readings.importing import known_names
from meshfl.readings.importing.cues import Topic, has_cue
from meshfl.readings.importing.headers import Columns
from meshfl.readings.importing.known_names import find_quantity, find_time_name, matches_name
from meshfl.readings.importing.options import ImportOptions, IntervalLabel
from meshfl.readings.importing.refusals import LABEL_ADVICE
from meshfl.readings.importing.timestamps import (
    has_time_of_day,
    is_date_like,
    parse_time_of_day,
    strip_period_end,
)
from meshfl.readings.series import DAY_SECONDS, measure_interval

# Seconds per interval, by the number of intervals in a day of 24 or 25 hours.
_INTERVALS_BY_COUNT = {
    hours * 3600 // seconds: seconds
    for seconds in (3600, 1800, 900, 600, 300)
    for hours in (24, 25)
}


@dataclass(frozen=True)
class TimeColumns:
    timestamp: int
    label: IntervalLabel
    time_of_day: int | None = None
    # If `time_of_day` numbers the intervals of a day: their length.
    numbered_seconds: int | None = None
    # With one row per day: the seconds since midnight that label each value column.
    offsets: dict[int, int] | None = None
    # Whether those columns have numbers, such as H3, instead of times.
    has_numbered_columns: bool = False
    # What their headers say apart from the time, such as "(kWh)".
    column_text: str = ""

    @property
    def interval_seconds(self) -> int | None:
        offsets = np.array(list((self.offsets or {}).values()), np.int64)
        return self.numbered_seconds or measure_interval(offsets)


def take_timestamp_column(columns: Columns, options: ImportOptions) -> int:
    if options.timestamp_column is not None:
        return columns.get_index(options.timestamp_column)
    dates = columns.find_by_content(is_date_like)
    times = columns.find_by_content(_is_time_of_day)
    # An exported index column has no name.
    patterns = [*known_names.TIMESTAMP_NAMES, *([] if columns.table.names[0] else [""])]
    matches = ([i for i in columns.find_by_name(name) if i not in times] for name in patterns)
    candidates = next(filter(None, matches), None) or _prefer_starts(columns, dates)
    index = columns.take_single(candidates, "--timestamp-column")
    if index is None:
        raise columns.build_choice_error(list(columns.names), "--timestamp-column")
    return index


def take_time_columns(columns: Columns, timestamp: int, options: ImportOptions) -> TimeColumns:
    has_only_dates = not any(map(has_time_of_day, columns.get_sample(timestamp)))
    if not (options.value_columns or options.has_meter_columns or options.time_column):
        day_row = _read_time_headers(columns, timestamp, options)
        if has_only_dates:
            day_row = day_row or _read_numbered_headers(columns, timestamp, options)
        if day_row:
            return day_row
    time_of_day = None
    if options.time_column:
        time_of_day = columns.get_index(options.time_column)
    elif has_only_dates:
        time_of_day = _take_time_of_day(columns)
    indexes = [timestamp] if time_of_day is None else [time_of_day, timestamp]
    cells = columns.get_sample(indexes[0])
    if any(strip_period_end(cell) != cell for cell in cells):
        label: IntervalLabel | None = IntervalLabel.START
    else:
        label = options.interval_label or _find_label(columns, indexes)
    if time_of_day is not None and cells and all(map(str.isdecimal, cells)):
        return _read_interval_numbers(columns, timestamp, time_of_day, label, options)
    return TimeColumns(timestamp, label or IntervalLabel.START, time_of_day)


def _find_label(columns: Columns, indexes: list[int]) -> IntervalLabel | None:
    for index in indexes:
        if label := _get_known_label(header := columns.table.names[index]):
            return label
        if has_cue(header, Topic.END) and not find_time_name(header):
            raise InputError(
                f"{columns.table.display_name}: the times of column {header!r} may label the "
                f"interval's end; {LABEL_ADVICE}"
            )
    return None


def _get_known_label(header: str) -> IntervalLabel | None:
    # A zone that follows in brackets is checked on its own.
    name = find_time_name(header) or find_time_name(re.sub(r"\([A-Z]{3,4}\)$", "", header))
    return name.label if name else None


def _is_time_of_day(cell: str) -> bool:
    # An offset may follow the time.
    return bool(re.match(r"\d\d?[:h]\d\d(?!\d)", cell))


def _prefer_starts(columns: Columns, candidates: list[int]) -> list[int]:
    """Return the `candidates` that are named as starts, or else those not named as ends."""
    labels = {index: _get_known_label(columns.names[index]) for index in candidates}
    return (
        [index for index in candidates if labels[index] == IntervalLabel.START]
        or [index for index in candidates if labels[index] is None]
        or candidates
    )


def _take_time_of_day(columns: Columns) -> int | None:
    numbered = [
        index
        for index in columns.find_by_content(str.isdecimal)
        if matches_name(re.sub(r"\(.*\)", "", columns.names[index]), known_names.INTERVAL_NAME)
    ]
    candidates = columns.find_by_content(_is_time_of_day) or numbered
    return columns.take_single(_prefer_starts(columns, candidates), "--time-column")


def _read_interval_numbers(
    columns: Columns,
    timestamp: int,
    index: int,
    label: IntervalLabel | None,
    options: ImportOptions,
) -> TimeColumns:
    """Interpret a time column of integers: hours 0 to 23, periods 1 to 48, or times like 0830."""
    table, name = columns.table, columns.table.names[index]
    cells = {cell for (chunk,) in table.read_chunks([index]) for cell in encode_text(chunk)[0]}
    numbers = [int(cell) for cell in cells if cell.isdecimal()]
    if any(len(cell) > 3 and cell.isdecimal() for cell in cells):
        return TimeColumns(timestamp, label or IntervalLabel.START, index)
    count = max(numbers) + (min(numbers) == 0)
    seconds = (options.interval_minutes or 0) * 60 or _INTERVALS_BY_COUNT.get(count)
    if not seconds and count < 24 and matches_name(name, known_names.HOUR_NAME):
        seconds = 3600
    if not seconds:
        raise InputError(
            f"{table.display_name}: column {name!r} numbers {count} intervals of a day; "
            "pass their length as --interval-minutes, or pass --ignore-column"
        )
    # Interval 0 starts at midnight; numbered from 1, interval n ends n intervals after midnight.
    if label is None and min(numbers) > 0 and count * seconds < DAY_SECONDS:
        raise InputError(
            f"{table.display_name}: column {name!r} may count from 0 or from 1; "
            "pass --interval-label start for 0, or --interval-label end for 1"
        )
    label = label or (IntervalLabel.END if min(numbers) else IntervalLabel.START)
    return TimeColumns(timestamp, label, index, seconds)


def _read_time_headers(
    columns: Columns, timestamp: int, options: ImportOptions
) -> TimeColumns | None:
    """Recognize one row per day, with headers such as "00:30" or "00:00-00:30"."""
    splits = {index: _split_time_header(name) for index, name in columns.names.items()}
    names = {index: name for index, (name, _) in splits.items()}
    times = {index: parse_time_of_day(strip_period_end(name)) for index, name in names.items()}
    offsets = {index: time for index, time in times.items() if time is not None}
    if len(offsets) < 2:
        return None
    label = IntervalLabel.START
    if any(strip_period_end(names[index]) == names[index] for index in offsets):
        label = options.interval_label or _infer_label(columns, list(offsets.values()))
    if label == IntervalLabel.END and DAY_SECONDS not in offsets.values():
        offsets = {index: offset or DAY_SECONDS for index, offset in offsets.items()}
    text = " ".join(dict.fromkeys(splits[index][1] for index in offsets)).strip()
    return TimeColumns(timestamp, label, offsets=offsets, column_text=text)


def _split_time_header(header: str) -> tuple[str, str]:
    """Return "00:30" and "(kWh)" for "00:30 (kWh)"."""
    match = re.fullmatch(r"(?i)(.*\d(?:\s*[ap]\.?m\.?)?)(\s*[(\[].*|[\s_][^\d]*)?", header)
    return (match[1], (match[2] or "").strip("_ ")) if match else (header, "")


def _read_numbered_headers(
    columns: Columns, timestamp: int, options: ImportOptions
) -> TimeColumns | None:
    """Recognize one row per day, with headers such as H1 to H24, hh_0 to hh_47 or 0030 to 2400."""
    families: dict[str, dict[int, int]] = {}
    for index, name in columns.names.items():
        if match := re.fullmatch(r"(\D*)(\d{1,4})(\D*)", name):
            families.setdefault(f"{match[1]} {match[3]}", {})[index] = int(match[2])
    for family, numbers in families.items():
        seconds, ordered = _INTERVALS_BY_COUNT.get(len(numbers)), sorted(numbers.values())
        if not seconds or columns.find_by_content(_is_time_of_day):
            continue
        times = [number // 100 * 3600 + number % 100 * 60 for number in ordered]
        if not (_is_sequence(ordered, 1) or _is_sequence(times, seconds)):
            continue
        text = re.sub(rf"(?i)^({known_names.INTERVAL_NAME}|[hpqtiv])(?![a-z])", "", family)
        if (text := text.strip("_ ")) and not find_quantity(text):
            raise columns.build_choice_error(
                list(numbers), "--meter-columns if they are meters, or name them H1, H2 and so on"
            )
        # The columns fill the day either way, but a register total belongs to the labeled instant.
        label = options.interval_label or (IntervalLabel.END if ordered[0] else IntervalLabel.START)
        first = int(label == IntervalLabel.END)
        offsets = {i: (first + ordered.index(number)) * seconds for i, number in numbers.items()}
        is_numbered = _is_sequence(ordered, 1)
        return TimeColumns(
            timestamp, label, offsets=offsets, has_numbered_columns=is_numbered, column_text=text
        )
    return None


def _is_sequence(numbers: list[int], step: int) -> bool:
    return numbers[0] in (0, step) and numbers == list(range(numbers[0], numbers[-1] + 1, step))


def _infer_label(columns: Columns, offsets: list[int]) -> IntervalLabel:
    if 0 not in offsets or (offsets[-1] == 0 and offsets != sorted(offsets, reverse=True)):
        return IntervalLabel.END
    if offsets == sorted(offsets) and DAY_SECONDS not in offsets:
        return IntervalLabel.START
    raise InputError(
        f"{columns.table.display_name}: the column 00:00 may be the start or the end of the day; "
        "pass --interval-label start or --interval-label end"
    )
