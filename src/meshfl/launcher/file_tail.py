"""Reads the lines that a running node appends to its history or its log."""

from pathlib import Path


class FileTail:
    """Starts at `offset`, or at the present end of the file, which need not exist yet."""

    def __init__(self, path: Path, offset: int | None = None) -> None:
        self._path = path
        self._offset = self._get_size() if offset is None else offset

    def read_lines(self) -> list[bytes]:
        """Return the complete new lines."""
        if self._get_size() <= self._offset:
            return []
        with self._path.open("rb") as file:
            file.seek(self._offset)
            content, separator, _ = file.read().rpartition(b"\n")
        self._offset += len(content) + len(separator)
        return content.split(b"\n")

    def _get_size(self) -> int:
        try:
            return self._path.stat().st_size
        except FileNotFoundError:
            return 0


class LogTail(FileTail):
    def read_errors(self) -> list[str]:
        """Return the new messages of level ERROR."""
        messages = (line.partition(b" ERROR ")[2] for line in self.read_lines())
        return [message.decode(errors="replace") for message in messages if message]
