"""Reads the entries that a running node appends to its history."""

from meshfl.checker.files import decode_entry
from meshfl.launcher.file_tail import FileTail
from meshfl.protocol.history import Entry


class HistoryTail(FileTail):
    def read_entries(self) -> list[Entry]:
        """Return the new entries. A line that a crash tore is skipped."""
        return [entry for line in self.read_lines() if (entry := decode_entry(line))]
