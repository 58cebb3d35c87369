"""Splits a CSV file into rows such that a damaged line affects no other line.

After a power loss, a logger's file can hold half a row, NUL bytes or an open quote, followed by
further rows. For example, only the second of these lines is malformed:

    2025-01-31T08:00:00Z,12.5
    2025-01-31T08:15:00Z,12025-01-31T09:00:00Z,13.5
    2025-01-31T09:15:00Z,14.5
"""

import csv
import io
from collections.abc import Iterator, Sequence
from contextlib import suppress
from typing import NamedTuple

import pyarrow as pa

from meshfl.readings import tables
from meshfl.readings.quoted_cells import (
    find_multiline_cells,
    find_unclosed_quote,
    measure_whole_rows,
)
from meshfl.readings.tables import TableFile, is_blank

LINE_ENDINGS = (b"\n", b"\r")
# A quote that stays open for more lines belongs to a damaged line.
MAX_ROW_LINES = 10


class LineBlock(NamedTuple):
    """Whole lines in a half-open range of bytes. Only a file's last block can be unterminated."""

    start_offset: int
    end_offset: int
    content: bytes


class SplitRows(NamedTuple):
    # The text of each requested column.
    columns: list[pa.Array]
    # The first line of each row, and the lines that are no row, as indexes into the block's lines.
    line_indexes: Sequence[int]
    malformed_indexes: list[int]


def read_line_blocks(table: TableFile, offset: int) -> Iterator[LineBlock]:
    """Yield the lines from byte `offset`. An unterminated last line is its own block."""
    assert table.delimiter is not None
    with table.path.open("rb") as file:
        file.seek(offset)
        data = b""
        while chunk := file.read(
            max(0, min(tables.CSV_BLOCK_BYTES, table.end_offset - file.tell()))
        ):
            data += chunk
            length = max(map(data.rfind, LINE_ENDINGS)) + 1
            if file.tell() < table.end_offset:
                row_length = measure_whole_rows(data, table.delimiter)
                if max(data.count(end, row_length) for end in LINE_ENDINGS) < MAX_ROW_LINES:
                    length = row_length
            if length:
                end_offset = file.tell() - len(data) + length
                yield LineBlock(offset, end_offset, data[:length])
                offset, data = end_offset, data[length:]
            elif len(data) > tables.MAX_LINE_BYTES:
                # The line stays malformed, but takes no more memory.
                data = b"\0" * csv.field_size_limit() + b"\0"
        if data:
            yield LineBlock(offset, file.tell(), data)


def split_rows(table: TableFile, content: bytes, columns: Sequence[int]) -> SplitRows:
    """Return the rows of `content` that have the header's length. A blank row has empty cells."""
    assert table.delimiter is not None
    if content.endswith(LINE_ENDINGS) and not find_multiline_cells(content, table.delimiter):
        with suppress(pa.ArrowInvalid):
            cells = table.parse_rows(content, columns, skips_blank_lines=False)
            return SplitRows(cells, range(len(cells[0])), [])
    lines = content.splitlines()
    rows, line_indexes, malformed_indexes = [], [], []
    index = 0
    while index < len(lines):
        row, line_count = _split_row(table, lines, index)
        if row is None:
            malformed_indexes.append(index)
        else:
            rows.append(row)
            line_indexes.append(index)
        index += line_count
    cells = [pa.array([row[i] if i < len(row) else "" for row in rows], "string") for i in columns]
    return SplitRows(cells, line_indexes, malformed_indexes)


def _split_row(table: TableFile, lines: list[bytes], index: int) -> tuple[list[str] | None, int]:
    """Return the cells of the row at lines[index], or None, and its number of lines."""
    assert table.delimiter is not None
    for line_count in range(1, min(MAX_ROW_LINES, len(lines) - index) + 1):
        content = b"\n".join(lines[index : index + line_count])
        if is_blank(text := content.decode(errors="replace")):
            return [], 1
        try:
            # The reader takes the second entry only if a quote is open at the end of `text`.
            reader = csv.reader([text, ""], delimiter=table.delimiter)
            cells = next(reader)
        except csv.Error:
            break
        if reader.line_num == 1:
            if line_count > 1 and find_unclosed_quote(content, table.delimiter, len(table.names)):
                break
            return (cells, line_count) if table.has_valid_length(cells) else (None, 1)
    return None, 1


def find_line_number(table: TableFile, offset: int) -> int:
    """Return the 1-based number of the line that starts at byte `offset`."""
    decoder, number = io.IncrementalNewlineDecoder(None, translate=True), 1
    with table.path.open("rb") as file:
        while data := file.read(min(tables.CSV_BLOCK_BYTES, offset - file.tell())):
            number += decoder.decode(data.decode("latin-1"), file.tell() == offset).count("\n")
    return number
