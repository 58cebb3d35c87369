"""Reads and writes readings.parquet and readings/<device_id>.csv or .parquet."""

from bisect import bisect_left
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as parquet
from numpy.typing import NDArray

from meshfl.data.cells import encode_text, parse_readings
from meshfl.data.series import Series, StepAverager
from meshfl.data.tables import TableFile, open_named_columns


def read_device_file(path: Path, step_seconds: int) -> Series:
    table, columns = open_named_columns(path, "timestamp", "load_kw")
    averager = StepAverager(step_seconds)
    for chunk in table.read_chunks(columns):
        averager.add_readings(*parse_readings(table, *chunk))
    return averager.build_series()


def read_fleet_file(path: Path, device_ids: Sequence[str], step_seconds: int) -> list[Series]:
    """Read only the row groups that can hold `device_ids`, and parse only their rows."""
    table, columns = open_named_columns(path, "device_id", "timestamp", "load_kw")
    averagers = {device_id: StepAverager(step_seconds) for device_id in device_ids}
    row_groups = _select_row_groups(table, columns[0], device_ids)
    for identifiers, *readings in table.read_row_groups(columns, row_groups):
        names, codes = encode_text(identifiers)
        rows = np.flatnonzero(np.array([name in averagers for name in names])[codes])
        timestamps, loads = parse_readings(table, *(column.take(rows) for column in readings))
        for code, indexes in group_indexes(codes[rows]):
            averagers[names[code]].add_readings(timestamps[indexes], loads[indexes])
    return [averagers[device_id].build_series() for device_id in device_ids]


def group_indexes(codes: NDArray[np.integer]) -> Iterator[tuple[int, NDArray[np.intp]]]:
    """Yield each distinct value of `codes` with the ascending indexes at which it occurs."""
    order = np.argsort(codes, kind="stable")
    if len(order):
        for indexes in np.split(order, np.flatnonzero(np.diff(codes[order])) + 1):
            yield int(codes[indexes[0]]), indexes


def read_statistics(table: TableFile, column: int) -> list[Any]:
    """Return the Parquet statistics of `column` per row group; None where bounds are absent."""
    metadata = parquet.read_metadata(table.path)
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
