"""Notices nodes of a state directory that someone starts by hand while `meshfl up` runs it."""

from collections.abc import Container
from contextlib import suppress
from pathlib import Path

from meshfl.errors import InputError
from meshfl.node.config import NODE_LIST_FILE, NodeEntry, read_node_list
from meshfl.node.history_file import get_history_path
from meshfl.storage.files import is_locked


class ExternalNodes:
    def __init__(self, state_directory: Path) -> None:
        self._state_directory = state_directory
        self._list_version: tuple[int, int] | None = None
        # The current node list, by history path.
        self.entries: dict[Path, NodeEntry] = {}
        self.running_paths: set[Path] = set()

    def poll_changes(self, excluded_paths: Container[Path]) -> tuple[set[Path], set[Path]]:
        """Return the histories whose nodes have started, and have ended, since the last call."""
        with suppress(OSError, InputError):
            status = (self._state_directory / NODE_LIST_FILE).stat()
            if (version := (status.st_ino, status.st_mtime_ns)) != self._list_version:
                entries = read_node_list(self._state_directory)
                self.entries = {get_history_path(entry.config): entry for entry in entries}
                self._list_version = version
        previous_paths = self.running_paths
        self.running_paths = {
            path for path in self.entries if path not in excluded_paths and is_locked(path)
        }
        return self.running_paths - previous_paths, previous_paths - self.running_paths
