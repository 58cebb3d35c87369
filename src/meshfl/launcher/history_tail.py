"""Reads the entries that a running node appends to its history."""

from pathlib import Path

from meshfl.checker.files import decode_entry
from meshfl.protocol.history import Entry


class HistoryTail:
    """Starts at the present end of the file, which need not exist yet."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._offset = self._get_size()

    def read_entries(self) -> list[Entry]:
        """Return the complete new lines. A line that a crash tore is skipped."""
        if self._get_size() <= self._offset:
            return []
        with self._path.open("rb") as file:
            file.seek(self._offset)
            content, separator, _ = file.read().rpartition(b"\n")
        self._offset += len(content) + len(separator)
        return [entry for line in content.split(b"\n") if (entry := decode_entry(line))]

    def _get_size(self) -> int:
        try:
            return self._path.stat().st_size
        except FileNotFoundError:
            return 0
