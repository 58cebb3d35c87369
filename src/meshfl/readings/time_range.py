"""Finds the time range of a fleet's reading files without their outliers, reading little of them.

Parquet statistics and CSV samples give the bounds of each part of a file. A part is scanned only
if its bounds are so far apart that one can be an outlier, and no scanned part has similar ones.
"""

from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from datetime import datetime
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from meshfl.readings.cells import NO_TIMESTAMP, parse_instants
from meshfl.readings.files import open_reading_file, read_statistics
from meshfl.readings.history_rows import read_history_rows
from meshfl.readings.outliers import MAX_RUN_GAP_SECONDS, find_outliers, get_future_limit
from meshfl.readings.posted import MICROSECONDS_PER_SECOND
from meshfl.readings.series import DAY_SECONDS
from meshfl.readings.tables import TableFile
from meshfl.readings.time_survey import is_sorted, read_samples

Timestamps = NDArray[np.int64]


class _Part(NamedTuple):
    first: int
    last: int
    scan_timestamps: Callable[[], Timestamps]


def find_time_range(
    files: Iterable[Path | TableFile], ignored_errors: tuple[type[Exception], ...] = ()
) -> tuple[int, int] | None:
    """Return the first and last Unix second; None without readings."""
    parts: dict[tuple[int, int], list[_Part]] = {}
    for file in files:
        with suppress(*ignored_errors):
            for part in _list_parts(open_reading_file(file)[0] if isinstance(file, Path) else file):
                parts.setdefault(part[:2], []).append(part)
    future_limit = get_future_limit()
    # The range of bounds that the scans so far have shown to be no outliers.
    low, high = np.inf, -np.inf
    timestamps = [np.empty(0, np.int64)]
    for first, last in sorted(parts, key=lambda bounds: bounds[1] - bounds[0]):
        is_short = last - first <= MAX_RUN_GAP_SECONDS and not first <= future_limit < last
        if is_short or low <= first <= last <= high:
            grid = np.append(np.arange(first, last, MAX_RUN_GAP_SECONDS), last)
            timestamps.append(np.tile(grid, len(parts[first, last])))
            continue
        for part in parts[first, last]:
            with suppress(*ignored_errors):
                scanned = part.scan_timestamps()
                if len(kept := scanned[~find_outliers(scanned, keeps_current=False)]):
                    timestamps.append(kept)
                    low = min(low, kept[0] - MAX_RUN_GAP_SECONDS)
                    high = max(high, kept[-1], min(kept[-1] + MAX_RUN_GAP_SECONDS, future_limit))
            if low <= first <= last <= high:
                break
    joined = np.concatenate(timestamps)
    kept = joined[~find_outliers(joined, keeps_current=False)]
    return (int(kept.min()), int(kept.max())) if len(kept) else None


def _list_parts(table: TableFile) -> Iterator[_Part]:
    column = table.require_column("timestamp")
    if table.delimiter is not None:
        if len(timestamps := _survey_csv(table, [column, table.require_column("load_kw")])):
            yield _Part(int(timestamps[0]), int(timestamps[-1]), lambda: timestamps)
        return
    for group, statistics in enumerate(read_statistics(table, column)):
        scan_group = partial(_scan_row_group, table, column, group)
        if len(bounds := _convert_bounds(statistics) or scan_group()):
            yield _Part(int(bounds[0]), int(bounds[-1]), scan_group)


def _scan_row_group(table: TableFile, column: int, group: int) -> Timestamps:
    return _thin_timestamps(_parse_chunks(table, table.read_row_groups([column], [group])))


def _survey_csv(table: TableFile, columns: list[int]) -> Timestamps:
    """Use samples if they are sorted and have no long gap. 129 of them suffice for 20 years."""
    for sample_count in (3, 17, 129):
        chunks = _parse_chunks(table, read_samples(table, columns, sample_count))
        samples = np.concatenate([np.empty(0, np.int64), *chunks])
        if len(samples) < 2 or not is_sorted(samples) or samples.max() > get_future_limit():
            break
        if np.abs(np.diff(samples)).max() <= MAX_RUN_GAP_SECONDS:
            return _thin_timestamps([samples])
    blocks = read_history_rows(table, columns, table.data_offset)
    return _thin_timestamps(rows.timestamps_us // MICROSECONDS_PER_SECOND for rows in blocks)


def _thin_timestamps(chunks: Iterable[Timestamps]) -> Timestamps:
    """Return, in ascending order, the first and last timestamp of each day in each chunk."""
    kept = [np.empty(0, np.int64)]
    for ordered in map(np.sort, filter(len, chunks)):
        ends = np.flatnonzero(np.diff(ordered // DAY_SECONDS))
        kept += [ordered[[0, -1]], ordered[ends], ordered[ends + 1]]
    return np.sort(np.concatenate(kept))


def _convert_bounds(statistics: Any) -> tuple[float, float] | None:
    """Return a row group's first and last Unix second, if its statistics determine them."""
    if statistics is None:
        return None
    if statistics.logical_type.type == "TIMESTAMP":
        unit = str(statistics.logical_type)
        divisor = 10**3 if "milli" in unit else 10**6 if "micro" in unit else 10**9
        return statistics.min_raw // divisor, statistics.max_raw // divisor
    with suppress(TypeError, ValueError):
        first, last = map(datetime.fromisoformat, (statistics.min, statistics.max))
        # ISO 8601 text with one offset sorts in the order of time.
        if first.tzinfo is not None and first.tzinfo == last.tzinfo:
            return first.timestamp(), last.timestamp()
    return None


def _parse_chunks(table: TableFile, chunks: Iterator[list[pa.Array]]) -> Iterator[Timestamps]:
    for (column,) in chunks:
        seconds = parse_instants(table, column)
        yield seconds[seconds != NO_TIMESTAMP]
