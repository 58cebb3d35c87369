"""Infers the step, zone and time range of reading files from small samples of them."""

from collections.abc import Iterator, Sequence
from contextlib import suppress
from datetime import datetime
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from meshfl.readings.cells import (
    NO_TIMESTAMP,
    check_instants,
    encode_text,
    parse_instant,
    parse_instants,
)
from meshfl.readings.files import group_indexes, open_reading_file, read_statistics
from meshfl.readings.series import choose_step, measure_interval
from meshfl.readings.tables import TableFile
from meshfl.readings.time_zones import infer_zone

SAMPLE_FILE_COUNT = 15
SAMPLES_PER_FILE = 9
CSV_SAMPLE_BYTES = 4096


def infer_step_and_zone(paths: Sequence[Path]) -> tuple[int, str]:
    intervals: list[int | None] = []
    instants: list[datetime] = []
    declared_zone = None
    for index in _spread_indexes(len(paths), SAMPLE_FILE_COUNT):
        table, columns = open_reading_file(paths[index])
        del columns[1:]
        if (device_column := table.find_column("device_id")) is not None:
            columns.append(device_column)
        for column, *identifiers in _read_samples(table, columns, SAMPLES_PER_FILE):
            seconds = parse_instants(table, column)
            codes = encode_text(identifiers[0])[1] if identifiers else np.zeros(len(column), int)
            rows = np.flatnonzero(seconds != NO_TIMESTAMP)
            intervals += [
                _measure_sample_interval(seconds[rows[i]]) for _, i in group_indexes(codes[rows])
            ]
            zone = (column.type.tz or "UTC") if pa.types.is_timestamp(column.type) else ""
            if zone[:1].isalpha():
                declared_zone = zone
            else:
                texts, _ = encode_text(column.take(rows[_spread_indexes(len(rows), 200)]))
                instants += [parse_instant(table, text) for text in texts]
    return choose_step(intervals), declared_zone or infer_zone(instants)


def read_time_bounds(path: Path) -> list[int]:
    """Return Unix seconds that include the file's first and last timestamp; none without rows."""
    return [
        int(bound)
        for seconds in _read_extremes(path)
        if len(seconds)
        for bound in (seconds.min(), seconds.max())
    ]


def _measure_sample_interval(seconds: NDArray[np.int64]) -> int | None:
    # Rows sampled from an unsorted file are not neighbors in time, but they lie on its grid.
    return (
        measure_interval(seconds) if _is_sorted(seconds) else int(np.gcd.reduce(np.diff(seconds)))
    )


def _is_sorted(seconds: NDArray[np.int64]) -> bool:
    differences = np.diff(seconds)
    return bool((differences >= 0).all() or (differences <= 0).all())


def _read_extremes(path: Path) -> Iterator[NDArray[np.int64]]:
    """Yield timestamps that include the file's first and last, scanning it only if necessary."""
    table, (column, _) = open_reading_file(path)
    if table.delimiter is None:
        for group, statistics in enumerate(read_statistics(table, column)):
            if (bounds := _convert_bounds(statistics)) is None:
                yield from _parse_chunks(table, table.read_row_groups([column], [group]))
            else:
                check_instants(table, bounds)
                yield bounds
        return
    samples = list(_parse_chunks(table, _read_samples(table, [column], 3)))
    is_sorted = any(map(len, samples)) and _is_sorted(np.concatenate(samples))
    yield from samples if is_sorted else _parse_chunks(table, table.read_chunks([column]))


def _convert_bounds(statistics: Any) -> NDArray[np.int64] | None:
    """Return a row group's first and last Unix second, if its statistics determine them."""
    if statistics is None:
        return None
    if statistics.logical_type.type == "TIMESTAMP":
        unit = str(statistics.logical_type)
        divisor = 10**3 if "milli" in unit else 10**6 if "micro" in unit else 10**9
        return np.array([statistics.min_raw // divisor, statistics.max_raw // divisor])
    with suppress(TypeError, ValueError):
        first, last = map(datetime.fromisoformat, (statistics.min, statistics.max))
        # ISO 8601 text with one offset sorts in the order of time.
        if first.tzinfo is not None and first.tzinfo == last.tzinfo:
            return np.array([first.timestamp(), last.timestamp()]).astype(np.int64)
    return None


def _parse_chunks(
    table: TableFile, chunks: Iterator[list[pa.Array]]
) -> Iterator[NDArray[np.int64]]:
    for (column,) in chunks:
        seconds = parse_instants(table, column)
        yield seconds[seconds != NO_TIMESTAMP]


def _read_samples(table: TableFile, columns: list[int], count: int) -> Iterator[list[pa.Array]]:
    """Yield up to `count` runs of consecutive rows; for CSV they include the first and last row."""
    if table.delimiter is None:
        for group in _spread_indexes(table.metadata.num_row_groups, count):
            if chunk := next(table.read_row_groups(columns, [group]), None):
                yield chunk
        return
    size = table.end_offset - table.data_offset
    if size <= count * CSV_SAMPLE_BYTES:
        yield from table.read_chunks(columns)
        return
    last_offset = size - CSV_SAMPLE_BYTES
    runs = []
    with table.path.open("rb") as file:
        for offset in _spread_indexes(last_offset + 1, count):
            file.seek(table.data_offset + offset)
            lines = file.read(CSV_SAMPLE_BYTES).splitlines()
            runs += lines[1 if offset else 0 : None if offset == last_offset else -1]
    yield table.parse_block(b"\n".join(runs), columns)


def _spread_indexes(length: int, count: int) -> list[int]:
    return [round(index) for index in np.linspace(0, length - 1, min(length, count))]
