"""Infers the step and zone of reading files from small samples of them."""

from collections.abc import Iterator, Sequence
from datetime import datetime
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from meshfl.errors import InputError
from meshfl.readings.cells import (
    NO_TIMESTAMP,
    encode_text,
    parse_instant,
    parse_instants,
)
from meshfl.readings.csv_lines import LineBlock
from meshfl.readings.file_errors import redact_error
from meshfl.readings.files import group_indexes, open_reading_file
from meshfl.readings.history_rows import build_line_error, parse_history_rows, read_history_rows
from meshfl.readings.outliers import MIN_PLAUSIBLE_TIMESTAMP, get_future_limit
from meshfl.readings.series import choose_step, measure_interval
from meshfl.readings.tables import TableFile
from meshfl.readings.time_zones import infer_zone

SAMPLE_FILE_COUNT = 15
SAMPLES_PER_FILE = 9
CSV_SAMPLE_BYTES = 4096


class _FileSurvey(NamedTuple):
    intervals: list[int | None]
    instants: list[datetime]
    declared_zone: str | None


def infer_step_and_zone(paths: Sequence[Path]) -> tuple[int, str]:
    """Skip invalid files, which their nodes report, unless no sampled file is valid."""
    surveys, errors = [], []
    for index in _spread_indexes(len(paths), SAMPLE_FILE_COUNT):
        try:
            surveys.append(_survey_file(paths[index]))
        except Exception as error:
            errors.append(redact_error(error, paths[index]))
    if errors and not surveys:
        raise InputError(f"cannot infer the step and the time zone: {errors[0]}")
    zones = [survey.declared_zone for survey in surveys if survey.declared_zone]
    instants = [instant for survey in surveys for instant in survey.instants]
    step_seconds = choose_step([interval for survey in surveys for interval in survey.intervals])
    return step_seconds, zones[-1] if zones else infer_zone(instants)


def _survey_file(path: Path) -> _FileSurvey:
    intervals: list[int | None] = []
    instants: list[datetime] = []
    declared_zone = None
    table, columns = open_reading_file(path)
    if table.delimiter is not None:
        if error := build_line_error(table, columns):
            raise error
    elif (device_column := table.find_column("device_id")) is not None:
        columns.append(device_column)
    for column, *identifiers in read_samples(table, columns, SAMPLES_PER_FILE):
        seconds = parse_instants(table, column)
        codes = encode_text(identifiers[0])[1] if identifiers else np.zeros(len(column), int)
        rows = _select_rows(seconds)
        intervals += [
            _measure_sample_interval(seconds[rows[i]]) for _, i in group_indexes(codes[rows])
        ]
        zone = (column.type.tz or "UTC") if pa.types.is_timestamp(column.type) else ""
        if zone[:1].isalpha():
            declared_zone = zone
        else:
            texts, _ = encode_text(column.take(rows[_spread_indexes(len(rows), 200)]))
            instants += filter(None, map(parse_instant, texts))
    return _FileSurvey(intervals, instants, declared_zone)


def _select_rows(seconds: NDArray[np.int64]) -> NDArray[np.intp]:
    """Return the rows with plausible dates; without any, all rows that have a timestamp."""
    is_plausible = (seconds >= MIN_PLAUSIBLE_TIMESTAMP) & (seconds <= get_future_limit())
    return np.flatnonzero(is_plausible if is_plausible.any() else seconds != NO_TIMESTAMP)


def _measure_sample_interval(seconds: NDArray[np.int64]) -> int | None:
    # Rows sampled from an unsorted file are not neighbors in time, but they lie on its grid.
    return measure_interval(seconds) if is_sorted(seconds) else int(np.gcd.reduce(np.diff(seconds)))


def is_sorted(seconds: NDArray[np.int64]) -> bool:
    differences = np.diff(seconds)
    return bool((differences >= 0).all() or (differences <= 0).all())


def read_samples(table: TableFile, columns: list[int], count: int) -> Iterator[list[pa.Array]]:
    """Yield up to `count` runs of consecutive rows; for CSV they include the first and last row.

    `columns` are the timestamp, the load and any device_id. The runs omit the load.
    """
    if table.delimiter is None:
        for group in _spread_indexes(table.metadata.num_row_groups, count):
            if chunk := next(table.read_row_groups([columns[0], *columns[2:]], [group]), None):
                yield chunk
    elif (samples := _sample_csv(table, columns, count)) is not None:
        yield [samples]
    else:
        for rows in read_history_rows(table, columns, table.data_offset):
            yield [rows.timestamp_cells]


def _sample_csv(table: TableFile, columns: list[int], count: int) -> pa.Array | None:
    """Return timestamp cells; None if the file is small, or if a sample has no intact row."""
    size = table.end_offset - table.data_offset
    if size <= count * CSV_SAMPLE_BYTES:
        return None
    cells = []
    with table.path.open("rb") as file:
        for offset in _spread_indexes(size - CSV_SAMPLE_BYTES + 1, count):
            start = file.seek(table.data_offset + offset)
            lines = file.read(CSV_SAMPLE_BYTES).splitlines(keepends=True)
            start += len(lines.pop(0)) if offset else 0
            # Only the file's own last line counts without a line break.
            runs = [lines[:-1], lines[-1:]] if file.tell() >= table.end_offset else [lines[:-1]]
            row_count = 0
            for content in map(b"".join, runs):
                block = LineBlock(start, start := start + len(content), content)
                cells.append(parse_history_rows(table, columns, block).timestamp_cells)
                row_count += len(cells[-1])
            if not row_count:
                return None
    return pa.concat_arrays(cells)


def _spread_indexes(length: int, count: int) -> list[int]:
    return [round(index) for index in np.linspace(0, length - 1, min(length, count))]
