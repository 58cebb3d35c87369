"""Finds the quoted CSV cells that contain a line break, so that a line is not taken for a row."""

import re
from collections.abc import Iterator
from typing import IO

import numpy as np

# A quote in a title line that stays open for this many lines is plain text.
_MAX_HEADER_CELL_LINES = 10
_LINE_END_PATTERN = re.compile(rb"[\r\n]|\Z")
# The start of a cell with a date or a time.
_TIME_PATTERN = re.compile(rb'[" ]*(\d+:\d\d|\d{8}|\d+[-/.]\w+[-/.]\d)')


def find_multiline_cells(data: bytes, delimiters: str) -> list[re.Match[bytes]]:
    """Return the quoted cells with a line break in `data`, which starts with a row.

    The group `quote` is the closing quote, if any. `end` is None unless the cell ends after it.
    """
    boundary = re.escape(delimiters).encode() + rb"\r\n"
    start = rb'"(?<![^%b]")' % boundary
    if b'"' not in data or _are_quotes_paired_in_lines(data, delimiters):
        return []
    pattern = rb'%b[^"]*(?:""[^"]*)*(?P<quote>"(?P<end>(?= *(?:[%b]|\Z)))?)?' % (start, boundary)
    return [cell for cell in re.finditer(pattern, data) if b"\n" in cell[0] or b"\r" in cell[0]]


def _are_quotes_paired_in_lines(data: bytes, delimiters: str) -> bool:
    """Return whether each line has an even number of quotes, none of them in an unquoted cell."""
    codes = np.frombuffer(b"\n" + data, np.uint8)
    quotes = np.flatnonzero(codes == ord('"'))
    line_breaks = np.flatnonzero((codes == ord("\n")) | (codes == ord("\r")))
    may_precede_quote = np.isin(np.arange(256), list(f'{delimiters}"\r\n'.encode()))
    is_inside_quotes = quotes.searchsorted(line_breaks) & 1
    return bool(may_precede_quote[codes[quotes[::2] - 1]].all() and not is_inside_quotes.any())


def measure_whole_rows(data: bytes, delimiter: str) -> int:
    """Return the length of `data` up to its last line break outside a quoted cell."""
    length = (data.rfind(b"\n") + 1) or (data.rfind(b"\r") + 1)
    for cell in reversed(find_multiline_cells(data, delimiter)):
        if cell.start() < length <= cell.end():
            length = max(data.rfind(byte, 0, cell.start()) for byte in (b"\n", b"\r")) + 1
    return length


def find_unclosed_quote(data: bytes, delimiter: str, column_count: int) -> bytes | None:
    """Return the first line of `data` with a quote that turns the following rows into one cell."""
    for cell in find_multiline_cells(data, delimiter):
        line_end = next(_LINE_END_PATTERN.finditer(data, cell.end())).start()
        first_line, *lines = data[cell.start() : line_end].splitlines()
        line_start = max(data.rfind(byte, 0, cell.start()) for byte in (b"\n", b"\r")) + 1
        row = data[line_start : cell.start()] + first_line
        time_columns = _find_time_columns(row, delimiter)
        has_row = any(
            line.count(delimiter.encode()) == column_count - 1
            and time_columns & _find_time_columns(line, delimiter)
            for line in lines
        )
        if cell["end"] is None or has_row:
            return row
    return None


def _find_time_columns(line: bytes, delimiter: str) -> set[int]:
    cells = line.split(delimiter.encode())
    return {index for index, cell in enumerate(cells) if _TIME_PATTERN.match(cell)}


def read_header_rows(file: IO[str], delimiters: str, max_length: int) -> Iterator[str]:
    """Yield each row with its line breaks, and empty strings after the end of `file`."""

    def find_cells(data: bytes) -> list[re.Match[bytes]]:
        """In a header, spaces may precede an opening quote."""
        return find_multiline_cells(re.sub(rb'(?<! ) +"', b'"', data), delimiters)

    def read_continuation(text: str) -> str | None:
        """Return the lines that close the cells that `text` opens, or None if none do."""
        continuation = ""
        cells = find_cells(text.encode(errors="replace"))
        while cells and not cells[-1]["quote"]:
            continuation += (line := file.readline(max_length))
            cells = find_cells(cells[-1][0] + line.encode(errors="replace"))
            is_malformed = cells[0]["quote"] and cells[0]["end"] is None
            is_too_long = len(cells[0][0].splitlines()) > _MAX_HEADER_CELL_LINES
            if not line or is_malformed or is_too_long or len(continuation) > max_length:
                return None
        return continuation

    while True:
        line = file.readline(max_length)
        position = file.tell()
        if (continuation := read_continuation(line.removeprefix("\ufeff"))) is None:
            file.seek(position)
        yield line + (continuation or "")
