"""The rows of readings.parquet, decoded once for all nodes of a machine.

If identifiers are unrelated to position, every node has devices in every row group, and would
decode the whole file. `meshfl up` and `meshfl simulate` therefore decode it first, into a file in
memory. That file is only a shortcut: a node that finds it absent or outdated reads the original.

It holds the header's length, the header and an index sorted by key. The encoded rows are in one
shard file per core, because the kernel lets only one process at a time write to a file.
"""

import hashlib
import os
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import BinaryIO

import numpy as np
from msgspec import DecodeError, Struct, msgpack
from numpy.typing import NDArray

from meshfl.readings.averaging import History, StepAverager
from meshfl.readings.log import Readings, decode_chunk, encode_chunk, join_readings

# Tells a node the path of the decoded file.
DECODED_PATH_VARIABLE = "MESHFL_DECODED_READINGS"
# A device has one entry for each task that met its rows.
INDEX_TYPE = np.dtype([("key", "S16"), ("shard", "<i8"), ("offset", "<i8"), ("length", "<i8")])
_MAGIC = b"meshfl-decoded"
_LENGTH_BYTES = 2
_CHUNK_READINGS = 1 << 15
_CHUNKS_DECODER = msgpack.Decoder(list[bytes])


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
            chunks: list[bytes] = []
            for _, shard, offset, length in entries[start:stop].tolist():
                content = os.pread(self._shards[shard].fileno(), length, offset)
                chunks += _CHUNKS_DECODER.decode(content)
            readings = join_readings(map(decode_chunk, chunks))
            averager = StepAverager(self.header.step_seconds)
            averager.add_readings(readings["timestamp_us"], readings["load_kw"])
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


def encode_readings(readings: Readings) -> bytes:
    starts = range(0, len(readings), _CHUNK_READINGS)
    return msgpack.encode([encode_chunk(readings[start:][:_CHUNK_READINGS]) for start in starts])


def encode_head(header: Header, index: NDArray[np.void]) -> bytes:
    content = msgpack.encode(header)
    ordered = index.take(index["key"].argsort(kind="stable"))
    return _MAGIC + len(content).to_bytes(_LENGTH_BYTES) + content + ordered.tobytes()


def compute_key(device_id: str) -> bytes:
    return hashlib.blake2b(device_id.encode(), digest_size=INDEX_TYPE["key"].itemsize).digest()


def read_source_version(path: Path) -> tuple[int, ...]:
    status = path.stat()
    return status.st_dev, status.st_ino, status.st_size, status.st_ctime_ns
