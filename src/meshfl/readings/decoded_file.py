"""The rows of readings.parquet, decoded once for all nodes of a machine.

If identifiers are unrelated to position, every node has devices in every row group, and would
decode the whole file. `meshfl up` and `meshfl simulate` therefore decode it first, into a file in
memory. That file is only a shortcut: a node that finds it absent or outdated reads the original.

It holds the header's length, the header and an index sorted by key. The encoded rows are in one
shard file per core, because the kernel lets only one process at a time write to a file.
"""

import hashlib
import os
import zlib
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import BinaryIO

import numpy as np
from msgspec import DecodeError, Struct, msgpack
from numpy.typing import NDArray

from meshfl.readings.averaging import History, Rows, StepAverager

# Tells a node the path of the decoded file.
DECODED_PATH_VARIABLE = "MESHFL_DECODED_READINGS"
# A device has one entry for each task that met its rows.
INDEX_TYPE = np.dtype([("key", "S16"), ("shard", "<i8"), ("offset", "<i8"), ("length", "<i8")])
# A node of another release reads the original.
_MAGIC = b"meshfl-rows-2"
_LENGTH_BYTES = 2
_COUNT_BYTES = 8
_TIMESTAMP_BYTES = 8


class Header(Struct):
    source_version: tuple[int, ...]
    step_seconds: int
    time_range: tuple[int, int] | None
    entry_count: int
    # The file descriptor and the inode number of each shard, in the process that holds this file.
    shards: list[tuple[int, int]]


class DecodedFile:
    def __init__(self, file: BinaryIO, header: Header, shards: Sequence[BinaryIO]) -> None:
        self.header, self._file, self._shards = header, file, shards

    def read_histories(self, device_ids: Sequence[str]) -> list[History]:
        index = np.memmap(self._file, INDEX_TYPE, "r", self._file.tell(), self.header.entry_count)
        keys = np.array(list(map(compute_key, device_ids)), INDEX_TYPE["key"])
        starts, stops = index["key"].searchsorted(keys), index["key"].searchsorted(keys, "right")
        entries, histories = np.asarray(index), []
        for start, stop in zip(starts.tolist(), stops.tolist(), strict=True):
            parts = [
                _decode_rows(os.pread(self._shards[shard].fileno(), length, offset))
                for _, shard, offset, length in entries[start:stop].tolist()
            ]
            averager = StepAverager(self.header.step_seconds)
            if parts:
                averager.add_readings(*map(np.concatenate, zip(*parts, strict=True)))
            histories.append(averager.build_history())
        return histories


@contextmanager
def open_decoded_file(path: Path | None, source_path: Path) -> Iterator[DecodedFile | None]:
    """Yield None unless `path` holds the present content of `source_path`."""
    with ExitStack() as stack:
        decoded = None
        with suppress(OSError, DecodeError):
            # The path names a file descriptor, whose number can have been reused.
            if path is not None and path.is_file():
                file = stack.enter_context(path.open("rb"))
                if file.read(len(_MAGIC)) == _MAGIC:
                    content = file.read(int.from_bytes(file.read(_LENGTH_BYTES)))
                    header = msgpack.decode(content, type=Header)
                    if header.source_version == read_source_version(source_path):
                        shards = [stack.enter_context(_open_shard(path, *s)) for s in header.shards]
                        decoded = DecodedFile(file, header, shards)
        yield decoded


def _open_shard(index_path: Path, descriptor: int, inode: int) -> BinaryIO:
    path = index_path.with_name(str(descriptor))
    if path.stat().st_ino != inode:
        raise FileNotFoundError(f"{path} no longer names the shard with inode {inode}")
    return path.open("rb", buffering=0)


def encode_rows(timestamps_us: NDArray[np.int64], loads: NDArray[np.float32]) -> bytes:
    """The count, the loads, and the runs of equal differences between the timestamps.

    The runs' differences and lengths are deflated by byte plane. A regular series has few runs.
    """
    differences = timestamps_us.copy()
    differences[1:] -= timestamps_us[:-1]
    is_bound = np.ones(len(loads) + 1, np.bool_)
    np.not_equal(differences[1:], differences[:-1], out=is_bound[1:-1])
    (bounds,) = is_bound.nonzero()
    runs = np.concatenate([differences[bounds[:-1]], bounds[1:] - bounds[:-1]])
    planes = runs.view(np.uint8).reshape(2, -1, _TIMESTAMP_BYTES).mT.tobytes()
    header = len(loads).to_bytes(_COUNT_BYTES)
    return header + loads.tobytes() + zlib.compress(planes, zlib.Z_BEST_SPEED)


def _decode_rows(content: bytes) -> Rows:
    loads = np.frombuffer(content, np.float32, int.from_bytes(content[:_COUNT_BYTES]), _COUNT_BYTES)
    planes = np.frombuffer(zlib.decompress(content[_COUNT_BYTES + loads.nbytes :]), np.uint8)
    runs = planes.reshape(2, _TIMESTAMP_BYTES, -1).mT.copy().view(np.int64).reshape(2, -1)
    return runs[0].repeat(runs[1]).cumsum(), loads


def encode_head(header: Header, index: NDArray[np.void]) -> bytes:
    content = msgpack.encode(header)
    ordered = index.take(index["key"].argsort(kind="stable"))
    return _MAGIC + len(content).to_bytes(_LENGTH_BYTES) + content + ordered.tobytes()


def compute_key(device_id: str) -> bytes:
    return hashlib.blake2b(device_id.encode(), digest_size=INDEX_TYPE["key"].itemsize).digest()


def read_source_version(path: Path) -> tuple[int, ...]:
    status = path.stat()
    return status.st_dev, status.st_ino, status.st_size, status.st_ctime_ns
