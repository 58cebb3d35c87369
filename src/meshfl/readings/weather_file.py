"""Reads and writes a weather file. Importing this module loads PyArrow."""

import re
from collections.abc import Container, Mapping, Sequence, Set
from contextlib import suppress
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as compute
import pyarrow.parquet as parquet
from numpy.typing import NDArray

from meshfl.errors import InputError
from meshfl.readings.cells import (
    NO_TIMESTAMP,
    NUMBER_PROBLEM,
    encode_text,
    parse_text,
    parse_valid_microseconds,
    parse_valid_numbers,
)
from meshfl.readings.device_columns import read_text_column
from meshfl.readings.file_errors import ContentError
from meshfl.readings.fleet_weather import ZONE_LENGTH_PROBLEM, normalize_zone
from meshfl.readings.identifiers import normalize_identifier
from meshfl.readings.posted import MICROSECONDS_PER_SECOND
from meshfl.readings.series import DAY_SECONDS, MAX_TIMESTAMP
from meshfl.readings.tables import TableFile, normalize_name, open_named_columns
from meshfl.weather.issues import (
    HOUR_SECONDS,
    MAX_INTERPOLATED_HOURS,
    MAX_LEAD_HOURS,
    MISSING_CODE,
    VARIABLES,
    Variable,
)
from meshfl.weather.wire.messages import MAX_ISSUE_HOURS, MAX_ZONE_LENGTH, Issue

Integers = NDArray[np.int64]

# A pyranometer reads slightly below 0 at night. Values this many codes out of range are clipped.
_CLIPPED_CODE_COUNT = 4
# No day's irradiance peaks this low, except at 0 in the polar night.
_MAX_IRRADIANCE_KW_M2 = 1.6
_GENERATED = {b"meshfl": b"generated"}
_IRRADIANCE = VARIABLES[1].name
_KEY_NAMES = "weather_zone", "issue_time", "timestamp"
# These contain "zone", but are no misspelling of weather_zone.
_OTHER_ZONES = re.compile(r"(?i:ozone|time[\W_]*zone)")
_NAIVE_TIME_PROBLEM = "has no time zone; give the column one, as with pandas' tz_localize"
_TIME_PROBLEM = "is not an ISO 8601 timestamp with an offset, like 2025-01-31T08:15:00+01:00"


@dataclass(frozen=True)
class _Table:
    """The parsed columns of a weather file."""

    file: TableFile
    # By name, the index and the cells of each known column that the file has.
    columns: dict[str, tuple[int, pa.Array]]

    def refuse_rows(self, is_invalid: NDArray[np.bool_], name: str, problem: str) -> None:
        """Raise an error with the line of the first invalid row, and its cell of column `name`."""
        if not is_invalid.any():
            return
        row = int(is_invalid.argmax())
        location = f"row {row + 1}"
        if self.file.delimiter is not None:
            indexes, arrays = zip(*self.columns.values(), strict=True)
            has_text = np.any([parse_text(array[:row]).to_pylist() for array in arrays], axis=0)
            location = f"line {self.file.list_line_numbers(indexes)[np.count_nonzero(has_text)]}"
        cell = parse_text(self.columns[name][1][row : row + 1])[0].as_py()
        raise ContentError(
            f"{self.file.display_name}, {location}", f"{name} {cell[:80]!r}", problem
        )

    def parse_times(self, name: str) -> Integers:
        """Return Unix seconds, or NO_TIMESTAMP."""
        column = self.columns[name][1]
        if pa.types.is_timestamp(column.type) and not column.type.tz:
            # As UTC, local times west of Greenwich would let a backtest see later issues.
            self.refuse_rows(np.asarray(column.is_valid()), name, _NAIVE_TIME_PROBLEM)
        microseconds, is_invalid = parse_valid_microseconds(column)
        self.refuse_rows(is_invalid, name, _TIME_PROBLEM)
        is_present, seconds = microseconds != NO_TIMESTAMP, microseconds // MICROSECONDS_PER_SECOND
        is_outside = is_present & ((seconds < 0) | (seconds >= MAX_TIMESTAMP))
        self.refuse_rows(is_outside, name, "is not in the years 1970 to 2099")
        return np.where(is_present, seconds, NO_TIMESTAMP)

    def parse_values(self, variable: Variable) -> NDArray[np.float64]:
        name, margin = variable.name, _CLIPPED_CODE_COUNT * variable.resolution
        values, is_invalid = parse_valid_numbers(self.file, self.columns[name][1])
        self.refuse_rows(is_invalid, name, NUMBER_PROBLEM)
        self.refuse_rows(
            (values < variable.minimum - margin) | (values > variable.maximum + margin),
            name,
            f"is not between {variable.minimum:g} and {variable.maximum:g}; check the column's "
            "unit, and leave a missing value empty",
        )
        return values

    def check_irradiance(self, values: NDArray[np.float64], timestamps: Integers) -> None:
        """Refuse daylight that would be read as darkness."""
        is_lit = values > 0
        is_small = is_lit & (values < _MAX_IRRADIANCE_KW_M2)
        if not is_small.any():
            return
        # Around midnight, a file of a few hours can have only twilight.
        if (is_small == is_lit).all() and np.ptp(timestamps[values == values]) >= DAY_SECONDS / 2:
            problem = "is the highest of its column; convert kW/m2 to W/m2"
            self.refuse_rows(values == values[is_lit].max(), _IRRADIANCE, problem)
        if self.file.delimiter == ";":
            cells = parse_text(self.columns[_IRRADIANCE][1])
            is_grouped = np.asarray(compute.match_substring_regex(cells, r"^1\.\d{3}$"))
            if compute.match_substring(cells, ".").true_count == is_grouped.sum():
                self.refuse_rows(is_grouped, _IRRADIANCE, "is ambiguous; write it like 1020 or 1.0")


def read_weather_file(
    path: Path,
    newest_issue_times: Mapping[str, int] | None = None,
    *,
    zones: Container[str] | None = None,
) -> dict[str, list[Issue]]:
    """Return the issues by zone, as hourly means. Without a `weather_zone` column, the zone is "".

    A forecast keeps its rows from the time of the zone's previous forecast on. By zone,
    `newest_issue_times` has that of the newest forecast that was published earlier. `zones`
    selects some of the zones.
    """
    table = _open_table(path)
    timestamps = table.parse_times("timestamp")
    values = np.full((len(VARIABLES), len(timestamps)), np.nan)
    for index, variable in enumerate(VARIABLES):
        if variable.name in table.columns:
            values[index] = table.parse_values(variable)
    has_value = ~np.isnan(values).all(axis=0)
    if not has_value.any():
        raise InputError(f"{path} has no row with a weather value")
    table.refuse_rows(has_value & (timestamps == NO_TIMESTAMP), "timestamp", "is empty; fill it in")
    table.check_irradiance(values[1], timestamps)
    issue_times = np.full(len(timestamps), NO_TIMESTAMP)
    if "issue_time" in table.columns:
        issue_times = table.parse_times("issue_time")
    names, zone_indexes = _parse_zones(table, has_value)
    is_selected = np.array([zones is None or name in zones for name in names])
    if not len(rows := np.flatnonzero(has_value & is_selected[zone_indexes])):
        return {}
    rows = rows[np.lexsort((timestamps[rows], issue_times[rows], zone_indexes[rows]))]
    keys = np.array([zone_indexes[rows], issue_times[rows], timestamps[rows]])
    rows, keys = _remove_repeated_rows(table, rows, keys, values)
    issues: dict[str, list[Issue]] = {}
    for issue in _build_issues(names, keys, values[:, rows], newest_issue_times or {}):
        issues.setdefault(issue.zone, []).append(issue)
    if not issues:
        raise InputError(f"{path} has no timestamp within {MAX_LEAD_HOURS} hours of its issue_time")
    return issues


def check_zones(path: Path, file_zones: Set[str], device_zones: Set[str]) -> None:
    """Refuse a weather file that no device would use. "" stands for no zone."""
    if not file_zones.isdisjoint(device_zones):
        return
    if device_zones == {""}:
        cause = "no device has a weather_zone; without that column, all devices get the same rows"
    else:
        cause = f"no row has the weather_zone of a device, such as {max(device_zones)!r}"
    raise InputError(f"{path}: {cause}")


def read_device_zones(path: Path) -> list[str]:
    """Return the zone of each row with a `device_id`, or nothing without that column."""
    texts = read_text_column(path, "weather_zone") or []
    zones = {text: normalize_zone(text, str(path)) for text in dict.fromkeys(texts)}
    return list(map(zones.__getitem__, texts))


def _open_table(path: Path) -> _Table:
    file, _ = open_named_columns(path, "timestamp")
    value_names = [variable.name for variable in VARIABLES]
    found = {name: file.find_column(name) for name in (*_KEY_NAMES, *value_names)}
    indexes = {name: index for name, index in found.items() if index is not None}
    other_names = [name for i, name in enumerate(file.names) if name and i not in indexes.values()]
    if not indexes.keys() & value_names:
        raise InputError(f"{path} has none of the columns {', '.join(value_names)}")
    for name in found.keys() - indexes.keys():
        # A forecast that passed for an observation, or a lost variable, would go unnoticed.
        stem = name.removeprefix("weather_")[:4]
        if similar := [n for n in other_names if stem in normalize_name(_OTHER_ZONES.sub("", n))]:
            raise InputError(
                f"{path} has the column {similar[0]!r}, but no column {name!r}; "
                "rename it if it has that meaning and unit, or else remove it"
            )
    arrays = file.read_columns(list(indexes.values()))
    if nested := [n for n, a in zip(indexes, arrays, strict=True) if pa.types.is_nested(a.type)]:
        raise InputError(
            f"{path}: column {nested[0]!r} has a nested type; it needs one value a row"
        )
    return _Table(file, dict(zip(indexes, zip(indexes.values(), arrays, strict=True), strict=True)))


def _parse_zones(table: _Table, has_value: NDArray[np.bool_]) -> tuple[list[str], Integers]:
    """Return the zones, and each row's index among them."""
    if "weather_zone" not in table.columns:
        return [""], np.zeros(len(has_value), np.int64)
    texts, text_indexes = encode_text(table.columns["weather_zone"][1])
    names = np.array(list(map(normalize_identifier, texts)), object)
    zones, name_indexes = np.unique(names, return_inverse=True)
    indexes = name_indexes[text_indexes]
    lengths = np.array(list(map(len, zones)))[indexes]
    table.refuse_rows(has_value & (lengths == 0), "weather_zone", "is empty; fill it in every row")
    table.refuse_rows(lengths > MAX_ZONE_LENGTH, "weather_zone", ZONE_LENGTH_PROBLEM)
    return zones.tolist(), indexes


def _remove_repeated_rows(
    table: _Table, rows: Integers, keys: Integers, values: NDArray[np.float64]
) -> tuple[Integers, Integers]:
    """`keys` is [zone, issue_time or timestamp; sorted row]. Rows with one key must be equal."""
    repeats = np.flatnonzero((keys[:, 1:] == keys[:, :-1]).all(axis=0)) + 1
    first, second = values[:, rows[repeats - 1]], values[:, rows[repeats]]
    differs = ((first != second) & ~(np.isnan(first) & np.isnan(second))).any(axis=0)
    is_conflict = np.zeros(values.shape[1], np.bool_)
    is_conflict[rows[repeats[differs]]] = True
    table.refuse_rows(
        is_conflict,
        "timestamp",
        "has other values in an earlier row of the same weather_zone and issue_time; "
        "keep one row, or add those columns",
    )
    return np.delete(rows, repeats), np.delete(keys, repeats, axis=1)


def _build_issues(
    zones: Sequence[str],
    keys: Integers,
    values: NDArray[np.float64],
    newest_issue_times: Mapping[str, int],
) -> list[Issue]:
    zone_indexes, issue_times, timestamps = keys
    days = np.where(issue_times == NO_TIMESTAMP, timestamps // DAY_SECONDS, 0)
    group_keys = np.array([zone_indexes, issue_times, days])
    starts = np.flatnonzero((group_keys[:, 1:] != group_keys[:, :-1]).any(axis=0)) + 1
    issues: list[Issue] = []
    previous_times: dict[str, int] = {}
    for start, stop in pairwise([0, *starts.tolist(), len(timestamps)]):
        zone, issue_time = zones[zone_indexes[start]], int(issue_times[start])
        times, delay = timestamps[start:stop], None
        if issue_time == NO_TIMESTAMP:
            issue_time, delay = int(times[-1]), int((times % HOUR_SECONDS).max())
        else:
            end_hour = issue_time // HOUR_SECONDS + MAX_LEAD_HOURS
            published_time = newest_issue_times.get(zone, 0)
            previous_time = max(
                previous_times.get(zone, 0), published_time if published_time < issue_time else 0
            )
            previous_times[zone] = issue_time
            first_hour = max(previous_time // HOUR_SECONDS, end_hour - MAX_ISSUE_HOURS)
            bounds = times.searchsorted([first_hour * HOUR_SECONDS, end_hour * HOUR_SECONDS])
            start, stop = (start + bounds).tolist()
        if start < stop:
            hours = timestamps[start:stop] // HOUR_SECONDS
            temperature, irradiance, wind = (
                _encode_hours(variable, hours - hours[0], row[start:stop], delay is None)
                for variable, row in zip(VARIABLES, values, strict=True)
            )
            codes = temperature, irradiance, wind
            issues.append(Issue(zone, issue_time, int(hours[0]), codes, delay))
    return issues


def _encode_hours(
    variable: Variable, hours: Integers, values: NDArray[np.float64], is_forecast: bool
) -> bytes:
    """Observations are interpolated at each origin instead, which must not see a later row."""
    is_present = values == values
    if not is_present.any():
        return b""
    counts = np.bincount(hours[is_present])
    (known_hours,) = counts.nonzero()
    means = np.bincount(hours[is_present], values[is_present])[known_hours] / counts[known_hours]
    is_missing = counts == 0
    if is_missing.any():
        means = np.interp(np.arange(len(counts)), known_hours, means)
        for before, after in pairwise(known_hours.tolist() if is_forecast else ()):
            is_missing[before:after] &= after - before > MAX_INTERPOLATED_HOURS
    codes = np.rint((means - variable.minimum) / variable.resolution).clip(0, MISSING_CODE - 1)
    codes[is_missing] = MISSING_CODE
    return bytes(codes.astype(np.uint8))


def write_weather_file(
    path: Path,
    zones: Sequence[str],
    timestamps: Integers,
    values: Mapping[str, NDArray[np.floating]],
) -> None:
    """Write Parquet. `timestamps` is [issue, lead from 0], and a value [zone, issue, lead]."""
    time_type = pa.timestamp("s", "UTC")
    columns = {
        "weather_zone": pa.array(zones).take(np.arange(len(zones)).repeat(timestamps.size)),
        "issue_time": pa.array(
            np.tile(timestamps[:, 0].repeat(timestamps.shape[1]), len(zones)), time_type
        ),
        "timestamp": pa.array(np.tile(timestamps.ravel(), len(zones)), time_type),
        **{name: array.round(2).astype(np.float32).ravel() for name, array in values.items()},
    }
    parquet.write_table(pa.table(columns, metadata=_GENERATED), path, compression="zstd")


def is_generated_file(path: Path) -> bool:
    """Return whether write_weather_file wrote `path`, so that it is no user's data."""
    with suppress(OSError, pa.ArrowException):
        return bool(parquet.read_schema(path).metadata == _GENERATED)
    return False
