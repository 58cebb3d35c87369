"""Parses reading files in a short-lived child process, so that a small node never loads PyArrow.

The child is this module. Both sides run the same installation, and exchange one MessagePack
request and one reply through pipes.
"""

import os
import signal
import subprocess
import sys
from collections.abc import Sequence
from pathlib import Path

import msgspec
import numpy as np

from meshfl.errors import InputError, MeshflError
from meshfl.readings.averaging import Cadence
from meshfl.readings.decoded_file import DECODED_PATH_VARIABLE
from meshfl.readings.series import Series
from meshfl.readings.sources import FileSource, ReadingSource, TolerantFileSource, open_source

# Larger nodes parse files in their own process: they start sooner, and amortize PyArrow's memory.
MAX_SUBPROCESS_DEVICES = 256


class _Request(msgspec.Struct):
    fleet_path: str
    cache_directory: str | None
    # None asks for the time range.
    device_ids: list[str] | None
    step_seconds: int


class _Reply(msgspec.Struct):
    time_range: tuple[int, int] | None = None
    series: tuple[tuple[int, bytes], ...] = ()
    file_errors: dict[str, str] = {}
    transient_failures: set[str] = set()
    outliers: dict[str, str] = {}
    cadences: dict[str, Cadence | None] = {}
    error: str | None = None


class SubprocessFileSource(TolerantFileSource):
    def find_time_range(self) -> tuple[int, int] | None:
        return self._run_child(None, 0).time_range

    def load_series(self, device_ids: Sequence[str], step_seconds: int) -> list[Series]:
        if not any(self.find_paths(device_ids)):
            return super().load_series(device_ids, step_seconds)
        reply = self._run_child(list(device_ids), step_seconds)
        self.clear_errors(device_ids)
        self.errors.update(reply.file_errors)
        self.transient_failures |= reply.transient_failures
        for device_id in device_ids:
            self._set_cadence(device_id, reply.cadences.get(device_id))
            self.outliers.pop(device_id, None)
        self.outliers.update(reply.outliers)
        return [Series(step, np.frombuffer(values, np.float32)) for step, values in reply.series]

    def _run_child(self, device_ids: list[str] | None, step_seconds: int) -> _Reply:
        cache_directory = str(self.cache_directory) if self.cache_directory else None
        request = _Request(str(self.fleet_path), cache_directory, device_ids, step_seconds)
        child = subprocess.run(
            [sys.executable, "-P", "-m", __name__],
            input=msgspec.msgpack.encode(request),
            stdout=subprocess.PIPE,
        )
        if child.returncode:
            raise MeshflError(f"the reader of {self.fleet_path} exited with {child.returncode}")
        reply = msgspec.msgpack.decode(child.stdout, type=_Reply)
        if reply.error is not None:
            raise InputError(reply.error)
        return reply


def open_node_source(fleet_path: Path, device_count: int, cache_directory: Path) -> ReadingSource:
    """Return the readings for a node of `device_count` devices."""
    source = open_source(fleet_path)
    if not isinstance(source, FileSource):
        return source
    if device_count <= MAX_SUBPROCESS_DEVICES:
        return SubprocessFileSource(fleet_path, cache_directory)
    return _open_file_source(fleet_path, cache_directory)


def _open_file_source(fleet_path: Path, cache_directory: Path | None) -> TolerantFileSource:
    decoded_path = os.environ.get(DECODED_PATH_VARIABLE)
    return TolerantFileSource(
        fleet_path, cache_directory, Path(decoded_path) if decoded_path else None
    )


def _answer_request(request: _Request) -> _Reply:
    cache_directory = Path(request.cache_directory) if request.cache_directory else None
    source = _open_file_source(Path(request.fleet_path), cache_directory)
    try:
        if request.device_ids is None:
            return _Reply(time_range=source.find_time_range())
        histories = source.load_series(request.device_ids, request.step_seconds)
    except (InputError, OSError) as error:
        return _Reply(error=str(error))
    series = tuple((step, values.tobytes()) for step, values in histories)
    return _Reply(
        series=series,
        file_errors=source.errors,
        transient_failures=source.transient_failures,
        outliers=source.outliers,
        cadences=source.cadences,
    )


if __name__ == "__main__":
    # A node that is killed sends no request, or reads no reply. Neither is an error of the child.
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)
    if _encoded_request := sys.stdin.buffer.read():
        _request = msgspec.msgpack.decode(_encoded_request, type=_Request)
        sys.stdout.buffer.write(msgspec.msgpack.encode(_answer_request(_request)))
