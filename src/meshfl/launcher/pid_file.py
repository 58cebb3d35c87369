"""The file that names a node's running process, in a node directory of `meshfl up`.

It lies outside the data directory, so that it outlasts a replaced disk.
"""

from contextlib import suppress
from pathlib import Path

PID_FILE = "node.pid"


def read_pid(node_directory: Path) -> int | None:
    with suppress(OSError, ValueError):
        return int((node_directory / PID_FILE).read_text())
    return None


def write_pid(node_directory: Path, pid: int) -> None:
    """A full or read-only disk does not keep the node from running."""
    with suppress(OSError):
        (node_directory / PID_FILE).write_text(f"{pid}\n")


def remove_pid(node_directory: Path, pid: int | None) -> None:
    """Keep the file if it names another process than `pid`, which has started since."""
    if read_pid(node_directory) == pid:
        with suppress(OSError):
            (node_directory / PID_FILE).unlink()
