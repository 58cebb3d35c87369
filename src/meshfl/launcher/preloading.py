"""Lets node processes import modules and prepare readings while the launcher provisions them.

A preloaded process has a node's final command line. It writes no file until it has read a
StartRequest from stdin, and exits if stdin ends first. Each request is preceded by its length.
"""

import os
import select
import subprocess
import sys
from collections.abc import Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

from msgspec import Struct, msgpack

from meshfl.node.preparation import PreparedReadings, ReadingRequest, prepare_readings

PRELOAD_VARIABLE = "MESHFL_PRELOAD"
_LENGTH_BYTES = 4
# Until their start, the processes leave one core in this many, and at least one, to the launcher.
# It would otherwise get half a core, although all of them wait for it.
_CORES_PER_RESERVED_CORE = 16


class PrepareRequest(Struct, tag=True):
    readings: ReadingRequest


class StartRequest(Struct, tag=True):
    log_path: str
    variables: Mapping[str, str]


class PreloadedProcesses:
    def __init__(self, executor: ThreadPoolExecutor) -> None:
        # By node name.
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        # Its one thread keeps the requests in order, and waits for processes that still import.
        self._executor = executor

    def request_preparation(self, name: str, readings: ReadingRequest) -> None:
        """Return at once. Nothing happens unless node `name` has a process."""
        if process := self.processes.get(name):
            self._executor.submit(_send_request, process, PrepareRequest(readings))

    def take_process(self, name: str, request: StartRequest) -> subprocess.Popen[bytes] | None:
        """Start node `name`, and return its process if it runs. The caller becomes its owner."""
        process = self.processes.get(name)
        if process is None:
            return None
        # The node's threads inherit the affinity, so it must change before the request.
        _set_affinity(process, reserves_cores=False)
        is_running = self._executor.submit(_send_request, process, request).result()
        return self.processes.pop(name) if is_running else None


@contextmanager
def preload_processes(commands: Mapping[str, Sequence[str]]) -> Iterator[PreloadedProcesses]:
    """Yield a process for each of `commands`. On exit, kill those that were not taken."""
    executor = ThreadPoolExecutor(1)
    preloaded = PreloadedProcesses(executor)
    try:
        for name, command in commands.items():
            preloaded.processes[name] = subprocess.Popen(
                command,
                stdin=subprocess.PIPE,
                stdout=subprocess.DEVNULL,
                env={**os.environ, PRELOAD_VARIABLE: "1"},
            )
            _set_affinity(preloaded.processes[name], reserves_cores=True)
        yield preloaded
    finally:
        for process in preloaded.processes.values():
            process.kill()
        executor.shutdown(cancel_futures=True)
        for process in preloaded.processes.values():
            with process:
                pass


def wait_for_start_request() -> PreparedReadings | None:
    """In a preloaded process, follow the launcher's requests up to its StartRequest."""
    if not os.environ.pop(PRELOAD_VARIABLE, None):
        return None
    prepared = None
    while isinstance(request := _receive_request(), PrepareRequest):
        # The node repeats the work after an error, and then reports it in its log or status.
        with suppress(Exception):
            prepared = prepare_readings(request.readings, _has_input)
    os.environ.update(request.variables)
    with open(request.log_path, "ab") as log:
        for stream in (sys.stdout, sys.stderr):
            os.dup2(log.fileno(), stream.fileno())
    return prepared


def _set_affinity(process: subprocess.Popen[bytes], *, reserves_cores: bool) -> None:
    """Give `process` the launcher's cores, with `reserves_cores` all but a few."""
    if hasattr(os, "sched_setaffinity") and process.returncode is None:
        cores = sorted(os.sched_getaffinity(0))
        reserved_count = max(len(cores) // _CORES_PER_RESERVED_CORE, 1) if reserves_cores else 0
        with suppress(OSError):
            os.sched_setaffinity(process.pid, cores[reserved_count:] or cores)


def _send_request(process: subprocess.Popen[bytes], request: PrepareRequest | StartRequest) -> bool:
    """Return False if `process` has ended."""
    assert process.stdin is not None
    content = msgpack.encode(request)
    content = len(content).to_bytes(_LENGTH_BYTES) + content
    try:
        while content:
            content = content[os.write(process.stdin.fileno(), content) :]
    except BrokenPipeError:
        return False
    return True


def _receive_request() -> PrepareRequest | StartRequest:
    content = _read_input(int.from_bytes(_read_input(_LENGTH_BYTES)))
    request: PrepareRequest | StartRequest = msgpack.decode(
        content, type=PrepareRequest | StartRequest
    )
    return request


def _read_input(byte_count: int) -> bytearray:
    """Exit if stdin ends. A buffer would consume the fault commands that follow a StartRequest."""
    content = bytearray()
    while len(content) < byte_count:
        if not (part := os.read(sys.stdin.fileno(), byte_count - len(content))):
            sys.exit(0)
        content += part
    return content


def _has_input() -> bool:
    return bool(select.select([sys.stdin], [], [], 0)[0])
