"""Lets node processes import their modules while the launcher writes their directories.

A preloaded process has a node's final command line. It touches no file until it has read a
StartRequest from stdin, and exits if stdin ends first.
"""

import os
import subprocess
import sys
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager

import msgspec

PRELOAD_VARIABLE = "MESHFL_PRELOAD"

# By node name. Whoever removes a process becomes its owner.
PreloadedProcesses = dict[str, subprocess.Popen[bytes]]


class StartRequest(msgspec.Struct):
    log_path: str
    variables: Mapping[str, str]


@contextmanager
def preload_processes(commands: Mapping[str, Sequence[str]]) -> Iterator[PreloadedProcesses]:
    """Yield a process for each of `commands`. On exit, kill those that were not removed."""
    processes: PreloadedProcesses = {}
    try:
        for name, command in commands.items():
            processes[name] = subprocess.Popen(
                command,
                stdin=subprocess.PIPE,
                stdout=subprocess.DEVNULL,
                env={**os.environ, PRELOAD_VARIABLE: "1"},
            )
        yield processes
    finally:
        for process in processes.values():
            with process:
                process.kill()


def send_start_request(process: subprocess.Popen[bytes], request: StartRequest) -> bool:
    """Return False if `process` has ended."""
    assert process.stdin is not None
    try:
        os.write(process.stdin.fileno(), msgspec.json.encode(request) + b"\n")
    except BrokenPipeError:
        process.communicate()
        return False
    return True


def wait_for_start_request() -> None:
    """In a preloaded process, block until the launcher's request, and apply it."""
    if not os.environ.pop(PRELOAD_VARIABLE, None):
        return
    # A buffer would consume the fault commands that follow the request.
    with open(sys.stdin.fileno(), "rb", buffering=0, closefd=False) as stdin:
        line = stdin.readline()
    if not line:
        sys.exit(0)
    request = msgspec.json.decode(line, type=StartRequest)
    os.environ.update(request.variables)
    with open(request.log_path, "ab") as log:
        for stream in (sys.stdout, sys.stderr):
            os.dup2(log.fileno(), stream.fileno())
