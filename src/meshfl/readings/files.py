"""Reads and writes readings.parquet and readings/<device_id>.csv or .parquet."""

from bisect import bisect_left
from collections.abc import Container, Iterable, Iterator, Sequence
from dataclasses import replace
from functools import partial
from itertools import pairwise
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as compute
import pyarrow.parquet as parquet
from numpy.typing import NDArray

from meshfl.errors import InputError
from meshfl.readings.averaging import History, StepAverager
from meshfl.readings.cells import encode_text, parse_readings
from meshfl.readings.csv_lines import LINE_ENDINGS
from meshfl.readings.duplicate_rows import DeviceRows, DeviceSteps, rebuild_revisited_steps
from meshfl.readings.history_cache import Averagers, HistoryCache, Segment
from meshfl.readings.history_rows import add_damaged_lines, build_line_error, read_history_rows
from meshfl.readings.tables import PARQUET_BATCH_ROWS, TableFile, open_named_columns

_TAIL_BLOCK_BYTES = 4096
# A shorter segment is extended by the next rows, so that polls do not lengthen the list.
_MIN_SEGMENT_BYTES = 1 << 20


def open_reading_file(path: Path) -> tuple[TableFile, list[int]]:
    """Open a file with its timestamp and load_kw columns."""
    table, columns = open_named_columns(path, "timestamp", "load_kw")
    if table.delimiter is None:
        _check_column_types(table, columns)
    return table, columns


def _check_column_types(table: TableFile, columns: list[int]) -> None:
    schema = table.metadata.schema.to_arrow_schema()
    for field in map(schema.field, columns):
        if pa.types.is_nested(field.type):
            raise InputError(
                f"{table.display_name}: column {field.name!r} has a nested type; "
                "it needs one value per row"
            )


def _find_last_line_end(table: TableFile) -> int:
    """Return the byte offset after the last terminated CSV line, or `data_offset` without one."""
    with table.path.open("rb") as file:
        for stop in range(table.end_offset, table.data_offset, -_TAIL_BLOCK_BYTES):
            start = file.seek(max(stop - _TAIL_BLOCK_BYTES, table.data_offset))
            if (index := max(map(file.read(stop - start).rfind, LINE_ENDINGS))) >= 0:
                return start + index + 1
    return table.data_offset


def read_histories(
    path: Path,
    device_ids: Sequence[str] | None,
    step_seconds: int,
    cache_directory: Path | None = None,
) -> list[History]:
    """Average a file's readings in one streaming pass, which resumes at the cached checkpoint.

    `device_ids` selects rows of readings.parquet; it is None for a single device's file.
    """
    names = [path.stem] if device_ids is None else device_ids
    averagers = {name: StepAverager(step_seconds) for name in names}
    table, columns = open_reading_file(path)
    cache = HistoryCache(cache_directory, path, averagers, step_seconds, table.metadata)
    if table.delimiter is not None:
        return [_scan_csv(table, columns, averagers[path.stem], cache)]
    device_columns = [] if device_ids is None else [table.require_column("device_id")]
    _scan_parquet(table, columns + device_columns, averagers, cache)
    return [averagers[name].build_history() for name in names]


def _scan_csv(
    table: TableFile, columns: list[int], averager: StepAverager, cache: HistoryCache
) -> History:
    offset = cache.restore_checkpoint() or table.data_offset
    line_end = max(_find_last_line_end(table), offset)
    with cache.create_checkpoint(line_end):
        _add_csv_rows(replace(table, end_offset=line_end), columns, averager, offset, cache)
    # An unterminated line may still grow, so it stays out of the checkpoint.
    _add_csv_rows(table, columns, averager, line_end, cache)
    if not cache.segments and (error := build_line_error(table, columns)):
        raise error
    history = averager.build_history()
    descriptions = filter(None, (history.outliers, cache.damaged_lines.describe_lines()))
    return history._replace(outliers=" and ".join(descriptions) or None)


def _add_csv_rows(
    table: TableFile, columns: list[int], averager: StepAverager, offset: int, cache: HistoryCache
) -> None:
    segments = cache.segments
    for rows in read_history_rows(table, columns, offset):
        cache.damaged_lines = add_damaged_lines(table, rows, cache.damaged_lines)
        (start, stop, _), timestamps_us = rows.block, rows.timestamps_us
        if not len(timestamps_us):
            continue
        averager.add_readings(timestamps_us, rows.loads)
        first, last = (
            int(t) // averager.step_us for t in (timestamps_us.min(), timestamps_us.max())
        )
        if segments and start - segments[-1].start_offset < _MIN_SEGMENT_BYTES:
            start, _, previous_first, previous_last = segments.pop()
            first, last = min(first, previous_first), max(last, previous_last)
        segments.append(Segment(start, stop, first, last))
    read_rows = partial(_read_csv_steps, table, columns, segments)
    rebuild_revisited_steps({table.path.stem: averager}, read_rows)


def _read_csv_steps(
    table: TableFile, columns: list[int], segments: list[Segment], selection: DeviceSteps
) -> Iterator[DeviceRows]:
    [(device_id, steps)] = selection.items()
    for start, stop, first_step, last_step in segments:
        if steps.searchsorted(first_step) < steps.searchsorted(last_step, "right"):
            for rows in read_history_rows(replace(table, end_offset=stop), columns, start):
                yield device_id, rows.timestamps_us, rows.loads


def _scan_parquet(
    table: TableFile, columns: list[int], averagers: Averagers, cache: HistoryCache
) -> None:
    groups: Sequence[int] = range(table.metadata.num_row_groups)
    if len(columns) > 2:
        groups = _select_row_groups(table, columns[2], list(averagers))
    if offset := cache.restore_checkpoint():
        groups = [group for group in groups if _find_group_end(table, group) > offset]
    # Rewriting a file with more rows usually extends its last row group: checkpoint before it too.
    for part in filter(None, (groups[:-1], groups[-1:])):
        with cache.create_checkpoint(_find_group_end(table, part[-1])):
            for chunk in read_parquet_chunks(table, columns, part):
                for device_id, timestamps_us, loads in _parse_chunk(table, chunk, averagers):
                    averagers[device_id].add_readings(timestamps_us, loads)
            read_rows = partial(_read_parquet_steps, table, columns, part[-1] + 1)
            rebuild_revisited_steps(averagers, read_rows)


def _read_parquet_steps(
    table: TableFile, columns: list[int], group_count: int, selection: DeviceSteps
) -> Iterator[DeviceRows]:
    groups: Sequence[int] = range(group_count)
    if len(columns) > 2:
        groups = [i for i in _select_row_groups(table, columns[2], list(selection)) if i in groups]
    for chunk in read_parquet_chunks(table, columns, groups):
        yield from _parse_chunk(table, chunk, selection)


def read_parquet_chunks(
    table: TableFile, columns: list[int], groups: Sequence[int]
) -> Iterator[list[pa.Array]]:
    """Join small row groups, since a chunk has a fixed cost of about 0.4 ms."""
    chunks: list[list[pa.Array]] = []
    row_count = 0
    for chunk in table.read_row_groups(columns, groups, columns[2:]):
        if chunks and row_count + len(chunk[0]) > PARQUET_BATCH_ROWS:
            yield _join_chunks(chunks)
            chunks, row_count = [], 0
        chunks.append(chunk)
        row_count += len(chunk[0])
    if chunks:
        yield _join_chunks(chunks)


def _join_chunks(chunks: list[list[pa.Array]]) -> list[pa.Array]:
    return chunks[0] if len(chunks) == 1 else list(map(pa.concat_arrays, zip(*chunks, strict=True)))


def _parse_chunk(
    table: TableFile, chunk: list[pa.Array], device_ids: Container[str]
) -> Iterable[DeviceRows]:
    if len(chunk) == 2:
        return [(table.path.stem, *parse_readings(table, *chunk))]
    return split_devices(table, chunk, device_ids)


def split_devices(
    table: TableFile, chunk: list[pa.Array], device_ids: Container[str] | None = None
) -> Iterator[DeviceRows]:
    """Parse the timestamp, load_kw and device_id columns, only for `device_ids` if given."""
    timestamp_column, load_column, identifiers = chunk
    if not len(identifiers):
        return
    # A sorted file has few runs of equal identifiers, so only each run's first is made text.
    keys = identifiers.indices if pa.types.is_dictionary(identifiers.type) else identifiers
    is_change = compute.not_equal(keys[1:], keys[:-1]).fill_null(True)
    starts = np.append(0, compute.indices_nonzero(is_change).to_numpy().astype(np.intp) + 1)
    first_cells = identifiers.take(starts)
    names, codes = encode_text(first_cells.cast(pa.string()))
    lengths = np.diff(starts, append=len(identifiers))
    is_selected = np.array([device_ids is None or name in device_ids for name in names])[codes]
    if len(starts) > len(names) or not is_selected.all():
        rows = np.flatnonzero(is_selected.repeat(lengths))
        row_codes = codes[is_selected].repeat(lengths[is_selected])
        rows = rows[np.argsort(row_codes, kind="stable")]
        timestamp_column, load_column = timestamp_column.take(rows), load_column.take(rows)
        lengths = np.bincount(row_codes)
        codes = np.arange(len(lengths), dtype=np.int32)
    timestamps, loads = parse_readings(table, timestamp_column, load_column)
    bounds = pairwise([0, *lengths.cumsum().tolist()])
    for code, (start, stop) in zip(codes.tolist(), bounds, strict=True):
        if start < stop:
            yield names[code], timestamps[start:stop], loads[start:stop]


def _find_group_end(table: TableFile, group: int) -> int:
    """Return the byte offset at which a row group ends."""
    chunk = table.metadata.row_group(group).column(table.metadata.num_columns - 1)
    return int(
        (chunk.dictionary_page_offset or chunk.data_page_offset) + chunk.total_compressed_size
    )


def group_indexes(codes: NDArray[np.integer]) -> Iterator[tuple[int, NDArray[np.intp]]]:
    """Yield each distinct value of `codes` with the ascending indexes at which it occurs."""
    order = np.argsort(codes, kind="stable")
    if len(order):
        for indexes in np.split(order, np.flatnonzero(np.diff(codes[order])) + 1):
            yield int(codes[indexes[0]]), indexes


def read_statistics(table: TableFile, column: int) -> list[Any]:
    """Return the Parquet statistics of `column` per row group; None where bounds are absent."""
    metadata = table.metadata
    paths = [metadata.schema.column(index).path for index in range(metadata.num_columns)]
    leaf = paths.index(table.names[column])
    groups = [metadata.row_group(i).column(leaf).statistics for i in range(metadata.num_row_groups)]
    return [group if group is not None and group.has_min_max else None for group in groups]


def write_fleet_file(
    path: Path,
    devices: Iterable[tuple[str, NDArray[np.int64], NDArray[np.floating]]],
    time_zone: str,
    load_type: str,
) -> None:
    """Write (device_id, Unix seconds, loads) in row groups that hold a few whole devices."""
    schema = pa.schema(
        {"device_id": pa.string(), "timestamp": pa.timestamp("ms", time_zone), "load_kw": load_type}
    )
    # Small row groups let a node skip other nodes' devices; each costs 400 bytes of footer.
    min_group_rows = 16_384
    with parquet.ParquetWriter(
        path,
        schema,
        compression="zstd",
        use_dictionary=["device_id"],
        column_encoding={"timestamp": "DELTA_BINARY_PACKED"},
    ) as writer:
        pending: list[pa.RecordBatch] = []
        for device_id, timestamps, loads in devices:
            columns = [pa.repeat(device_id, len(loads)), timestamps * 1000, loads]
            pending.append(pa.record_batch(columns, schema=schema))
            if sum(map(len, pending)) >= min_group_rows or len(pending) >= 256:
                writer.write_table(pa.Table.from_batches(pending))
                pending.clear()
        if pending:
            writer.write_table(pa.Table.from_batches(pending))


def _select_row_groups(table: TableFile, column: int, device_ids: Sequence[str]) -> list[int]:
    keys_by_type: dict[type, list[Any]] = {
        str: sorted(device_ids),
        int: sorted(int(name) for name in device_ids if name.removeprefix("-").isdecimal()),
    }

    def may_hold_devices(statistics: Any) -> bool:
        if statistics is None or type(statistics.min) not in keys_by_type:
            return True
        lower, upper = statistics.min, statistics.max
        if str(lower) != str(lower).strip():
            return True
        keys = keys_by_type[type(lower)]
        index = bisect_left(keys, lower)
        return index < len(keys) and bool(keys[index] <= upper)

    return [i for i, group in enumerate(read_statistics(table, column)) if may_hold_devices(group)]
