"""Capture files: every device-to-device message of one process, before encryption.

A file is `CAPTURE_HEADER` followed by records. A record is three little-endian uint32 values
(source index, target index, payload length) and the payload. Each process start creates its own
file, so that a crash can truncate only a file's last record.
"""

import re
import struct
import tempfile
from collections.abc import Iterator
from pathlib import Path

from meshfl.errors import InputError

CAPTURE_FORMAT_VERSION = 1
CAPTURE_HEADER = f"meshfl capture {CAPTURE_FORMAT_VERSION}\n".encode()
CAPTURE_SUFFIX = ".capture"
RECORD_HEADER = struct.Struct("<III")


class CaptureWriter:
    """Creates a new file in `directory`. Pass `write_message` as a Host's `capture` argument."""

    def __init__(self, directory: Path, node_name: str) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        with tempfile.NamedTemporaryFile(
            dir=directory, prefix=f"{node_name}-", suffix=CAPTURE_SUFFIX, delete=False
        ) as file:
            file.write(CAPTURE_HEADER)
        self.path = Path(file.name)
        self._file = self.path.open("ab")

    def write_message(self, source: int, target: int, payload: bytes) -> None:
        self._file.write(RECORD_HEADER.pack(source, target, len(payload)) + payload)

    def flush(self) -> None:
        self._file.flush()

    def close(self) -> None:
        self._file.close()


def get_region_prefix(path: Path) -> str:
    """Return the `Region.cluster_prefix` that starts the name of a node's capture file."""
    return match[1] if (match := re.match(r"([\w.]+-)node-\d+-", path.name)) else ""


def read_capture(path: Path) -> Iterator[tuple[int, int, bytes]]:
    """Yield (source, target, payload) for each message. A truncated last payload is included."""
    with path.open("rb") as file:
        if not CAPTURE_HEADER.startswith(file.read(len(CAPTURE_HEADER))):
            raise InputError(
                f"{path} is not a capture of format version {CAPTURE_FORMAT_VERSION}; "
                "record one with --capture"
            )
        while len(header := file.read(RECORD_HEADER.size)) == RECORD_HEADER.size:
            source, target, length = RECORD_HEADER.unpack(header)
            yield source, target, file.read(length)
