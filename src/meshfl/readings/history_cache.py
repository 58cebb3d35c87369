"""Checkpoints of the pass over a large reading file, so that the next pass parses only new data.

The cache can always be recomputed: one that is corrupt, outdated or unwritable is ignored.
"""

import hashlib
import os
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, NamedTuple

import msgspec

from meshfl.readings.averaging import EncodedBlock, StepAverager
from meshfl.readings.damaged_lines import DamagedLines

CACHE_FORMAT_VERSION = 7
# With fewer readings per device, parsing the file again takes under 20 ms per device.
MIN_CACHED_READINGS = 100_000
_HASH_BLOCK_BYTES = 1 << 18
_CHECKSUM_BYTES = 32

Averagers = dict[str, StepAverager]


class Segment(NamedTuple):
    """A half-open range of bytes of a CSV file, and the first and last step of its rows."""

    start_offset: int
    end_offset: int
    first_step: int
    last_step: int


class _Checkpoint(msgspec.Struct, array_like=True):
    # The devices' state after the file's first `offset` bytes, whose SHA-256 is `fingerprint`.
    offset: int
    fingerprint: bytes
    # By device_id, the blocks and StepAverager.previous_us.
    devices: dict[str, tuple[list[EncodedBlock], int]]
    segments: list[Segment]
    damaged_lines: DamagedLines


class _CacheFile(msgspec.Struct):
    format_version: int
    step_seconds: int
    size_bytes: int
    modified_ns: int
    # Of a Parquet file. It follows the rows, so no fingerprint covers it.
    schema: bytes
    checkpoints: list[_Checkpoint]


class HistoryCache:
    """The checkpoints of `averagers` for the file at `path`. A `directory` of None disables it."""

    def __init__(
        self,
        directory: Path | None,
        path: Path,
        averagers: Averagers,
        step_seconds: int,
        parquet_metadata: Any = None,
    ) -> None:
        name = hashlib.sha256(os.fsencode(path.name)).hexdigest()[:32]
        self._cache_path = directory / f"{name}.history" if directory else None
        self._path = path
        self._averagers = averagers
        # Of the CSV rows that the averagers hold. The caller extends both.
        self.segments: list[Segment] = []
        self.damaged_lines = DamagedLines()
        # The hash of the file's first `_hashed_bytes` bytes.
        self._digest, self._hashed_bytes = hashlib.sha256(), 0
        status = path.stat()
        schema = _encode_schema(parquet_metadata) if directory and parquet_metadata else b""
        self._content = _CacheFile(
            CACHE_FORMAT_VERSION, step_seconds, status.st_size, status.st_mtime_ns, schema, []
        )

    def restore_checkpoint(self) -> int:
        """Restore the newest checkpoint that matches the file. Return its offset, or 0."""
        checkpoints = self._content.checkpoints = [
            checkpoint
            for checkpoint in self._read_checkpoints()
            if checkpoint.devices.keys() == self._averagers.keys()
            and checkpoint.fingerprint == self._compute_fingerprint(checkpoint.offset)
        ]
        if not checkpoints:
            return 0
        for device_id, (blocks, previous_us) in checkpoints[-1].devices.items():
            self._averagers[device_id].add_encoded_blocks(blocks)
            self._averagers[device_id].previous_us = previous_us
        self.segments = checkpoints[-1].segments.copy()
        self.damaged_lines = checkpoints[-1].damaged_lines
        return checkpoints[-1].offset

    @contextmanager
    def create_checkpoint(self, offset: int) -> Iterator[None]:
        """Record that the averagers hold the first `offset` bytes after the block.

        The hash precedes the block, so that an edit during it invalidates the checkpoint.
        """
        fingerprint = self._compute_fingerprint(offset) if self._cache_path else b""
        yield
        self._save_checkpoint(offset, fingerprint)

    def _save_checkpoint(self, offset: int, fingerprint: bytes) -> None:
        """Two checkpoints are kept."""
        averagers, checkpoints = self._averagers, self._content.checkpoints
        if self._cache_path is None or (checkpoints and checkpoints[-1].offset >= offset):
            return
        reading_count = sum(averager.count_readings() for averager in averagers.values())
        if reading_count < MIN_CACHED_READINGS * len(averagers):
            return
        devices = {
            name: (averager.encode_blocks(), averager.previous_us)
            for name, averager in averagers.items()
        }
        checkpoints.append(
            _Checkpoint(offset, fingerprint, devices, self.segments.copy(), self.damaged_lines)
        )
        del checkpoints[:-2]
        body = msgspec.msgpack.encode(self._content)
        with suppress(OSError):
            self._cache_path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
            staging_path = self._cache_path.with_suffix(".staging")
            staging_path.write_bytes(hashlib.sha256(body).digest() + body)
            staging_path.replace(self._cache_path)

    def _read_checkpoints(self) -> list[_Checkpoint]:
        try:
            data = self._cache_path.read_bytes() if self._cache_path else b""
            checksum, body = data[:_CHECKSUM_BYTES], data[_CHECKSUM_BYTES:]
            cached, current = msgspec.msgpack.decode(body, type=_CacheFile), self._content
        except (OSError, msgspec.DecodeError, UnicodeDecodeError):
            return []
        is_edited = (
            cached.size_bytes == current.size_bytes and cached.modified_ns != current.modified_ns
        )
        is_valid = (
            checksum == hashlib.sha256(body).digest()
            and cached.format_version == CACHE_FORMAT_VERSION
            and cached.step_seconds == current.step_seconds
            and cached.schema == current.schema
        )
        return cached.checkpoints if is_valid and not is_edited else []

    def _compute_fingerprint(self, offset: int) -> bytes:
        """Hash the first `offset` bytes. Calls with ascending offsets read each byte once."""
        if offset < self._hashed_bytes:
            self._digest, self._hashed_bytes = hashlib.sha256(), 0
        with self._path.open("rb", buffering=0) as file:
            file.seek(self._hashed_bytes)
            while block := file.read(min(offset - self._hashed_bytes, _HASH_BLOCK_BYTES)):
                self._digest.update(block)
                self._hashed_bytes += len(block)
        return self._digest.digest()


def _encode_schema(parquet_metadata: Any) -> bytes:
    """Omit the key-value metadata, in which pandas counts the rows."""
    return bytes(parquet_metadata.schema.to_arrow_schema().remove_metadata().serialize())
