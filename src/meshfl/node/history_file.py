"""A node's history file: one JSON entry per line, appended across restarts."""

import fcntl
import logging
import os
import time
from contextlib import suppress
from pathlib import Path

from msgspec import json
from msgspec.structs import replace

from meshfl.protocol.history import Boot, Entry, Event

# In the node directory, and outside the data directory so that it outlasts a replaced disk.
HISTORY_FILE = "history.jsonl"
# Lines wait in memory while the disk is full. Beyond this size, new lines are dropped.
MAX_PENDING_BYTES = 64 << 20

logger = logging.getLogger(__name__)


def get_history_path(config_path: Path | str) -> Path:
    """Return the history of a node in a state directory of `meshfl up`."""
    return Path(config_path).parent.resolve() / HISTORY_FILE


class HistoryFile:
    def __init__(self, path: Path, node_name: str, capture_file: str = "") -> None:
        path.parent.mkdir(parents=True, exist_ok=True)
        self._path, self._node_name, self._capture_file = path, node_name, capture_file
        self._descriptor = os.open(path, os.O_RDWR | os.O_APPEND | os.O_CREAT, 0o644)
        # Shows `meshfl up` that a node which it has not started is running.
        with suppress(OSError):
            fcntl.flock(self._descriptor, fcntl.LOCK_SH)
        self._encoder = json.Encoder()
        self._pending = bytearray()
        self._is_failing = False
        # A crash can leave a partial line, which must not run into the next one.
        size = os.fstat(self._descriptor).st_size
        if size and os.pread(self._descriptor, 1, size - 1) != b"\n":
            self._pending += b"\n"

    def record_event(self, devices: list[int], event: Event) -> None:
        if isinstance(event, Boot):
            event = replace(event, capture_file=self._capture_file)
        if not self._is_failing or len(self._pending) < MAX_PENDING_BYTES:
            entry = Entry(time.time(), self._node_name, devices, event)
            self._encoder.encode_into(entry, self._pending, -1)
            self._pending += b"\n"

    def flush(self) -> None:
        """Pass the pending lines to the kernel, where they survive a crash of the process."""
        try:
            while self._pending:
                del self._pending[: os.write(self._descriptor, self._pending)]
            self._is_failing = False
        except OSError as error:
            if not self._is_failing:
                logger.error("cannot write %s: %s; retrying", self._path, error.strerror)
            self._is_failing = True

    def close(self) -> None:
        self.flush()
        os.close(self._descriptor)
