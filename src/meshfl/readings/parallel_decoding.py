"""Decodes readings.parquet on all cores, into the file that decoded_file.py describes."""

import os
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from meshfl.readings.averaging import RowBuffer
from meshfl.readings.decoded_file import (
    INDEX_TYPE,
    Header,
    compute_key,
    encode_head,
    encode_rows,
    read_source_version,
)
from meshfl.readings.files import open_reading_file, read_parquet_chunks, split_devices
from meshfl.readings.fleet import Fleet
from meshfl.readings.forked_workers import map_in_forks
from meshfl.readings.history_cache import MIN_CACHED_READINGS
from meshfl.readings.tables import TableFile
from meshfl.readings.time_range import find_time_range

# A task takes about 0.2 s and 70 MB.
ROWS_PER_TASK = 4_000_000
# Each task writes at its own multiple of this offset. The holes between them take no memory.
_TASK_STRIDE_BYTES = 1 << 40


@contextmanager
def decode_fleet_file(fleet: Fleet, step_seconds: int) -> Iterator[Path | None]:
    """Yield a path that this user's processes can read until the exit, or None.

    The file has no name on any disk, so no raw reading outlives a launcher that is killed.
    """
    decoded_path, source_path = None, fleet.path / "readings.parquet"
    descriptors: list[int] = []
    try:
        # Each node reports an invalid file by itself.
        with suppress(Exception):
            if hasattr(os, "memfd_create") and source_path.exists():
                for _ in range(1 + len(os.sched_getaffinity(0))):
                    descriptors.append(os.memfd_create("meshfl-readings"))
                descriptor, *shards = descriptors
                if _write_files(
                    source_path, len(fleet.device_ids), step_seconds, descriptor, shards
                ):
                    decoded_path = Path(f"/proc/{os.getpid()}/fd/{descriptor}")
        yield decoded_path
    finally:
        # Freeing 400,000 devices takes 1.3 s. One thread would take all of it from a single node.
        with ThreadPoolExecutor(len(descriptors) or 1) as executor:
            list(executor.map(os.close, descriptors))


def _write_files(
    source_path: Path, device_count: int, step_seconds: int, descriptor: int, shards: list[int]
) -> bool:
    version = read_source_version(source_path)
    table, columns = open_reading_file(source_path)
    row_count, group_count = table.metadata.num_rows, table.metadata.num_row_groups
    # A node caches a longer history, and finds it in row groups that hold little else.
    if not 0 < row_count < MIN_CACHED_READINGS * device_count:
        return False
    tasks = np.array_split(np.arange(group_count), min(row_count // ROWS_PER_TASK + 1, group_count))
    columns = [*columns, table.require_column("device_id")]
    decode_task = partial(_decode_row_groups, table, columns, shards)
    worker_count, task_numbers = min(len(tasks), len(shards)), range(1, len(tasks) + 1)
    with map_in_forks(worker_count, decode_task, task_numbers, tasks) as results:
        time_range = find_time_range([table])
        index = np.concatenate(list(results))
    inodes = [(shard, os.fstat(shard).st_ino) for shard in shards]
    header = Header(version, step_seconds, time_range, len(index), inodes)
    _write_content(descriptor, encode_head(header, index), 0)
    return True


def _decode_row_groups(
    table: TableFile,
    columns: list[int],
    shards: list[int],
    task_number: int,
    groups: NDArray[np.int64],
) -> NDArray[np.void]:
    """Write the readings of each device in `groups`, and return their index entries."""
    buffers: dict[str, RowBuffer] = defaultdict(RowBuffer)
    for chunk in read_parquet_chunks(table, columns, groups.tolist()):
        for device_id, timestamps, loads in split_devices(table, chunk):
            buffers[device_id].add_last_rows(timestamps, loads)
    entries, shard, offset = [], task_number % len(shards), task_number * _TASK_STRIDE_BYTES
    for device_id, buffer in buffers.items():
        content = encode_rows(*buffer.get_rows())
        _write_content(shards[shard], content, offset)
        entries.append((compute_key(device_id), shard, offset, len(content)))
        offset += len(content)
    return np.array(entries, INDEX_TYPE)


def _write_content(descriptor: int, content: bytes, offset: int) -> None:
    if os.pwrite(descriptor, content, offset) != len(content):
        raise OSError(f"cannot write {len(content)} bytes of decoded readings at offset {offset}")
