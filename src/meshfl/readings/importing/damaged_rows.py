"""Removes what a power loss leaves in a logger's CSV file, so that no cut number becomes a load.

For example, of these lines only the first row and the row for 09:00 remain:

    2025-01-31 08:00,12.5
    2025-01-31 08:15,12025-01-31 09:00,13.5
    time,kW

No intact row is changed. A row that is merely invalid is no damage: it stays, and the import
refuses it with its line. So it does with a short row that may be either cut or whole.
"""

import re
from collections import Counter
from collections.abc import Iterator
from dataclasses import replace
from functools import cache, cached_property
from itertools import chain, islice, pairwise
from pathlib import Path

import pyarrow as pa
import pyarrow.compute as compute

from meshfl.readings.csv_lines import LINE_ENDINGS, read_line_blocks
from meshfl.readings.damaged_lines import MAX_LISTED_LINES
from meshfl.readings.importing.headers import ColumnSamples, sample_columns
from meshfl.readings.importing.known_names import TIMESTAMP_NAMES, fold_name
from meshfl.readings.importing.numbers import is_number
from meshfl.readings.importing.records import RawReadings
from meshfl.readings.importing.timestamps import is_date_like
from meshfl.readings.quoted_cells import find_multiline_cells
from meshfl.readings.tables import TableFile, split_line

# This many lines, within this many bytes, show the format of the file.
_SAMPLE_LINES = 50
_SAMPLE_BYTES = 1 << 16
# Fewer rows than this can have equally many decimals by chance.
_MIN_FORMAT_ROWS = 8
_MAX_FORMAT_ROWS = 10_000
# A writer that drops trailing zeros gives a tenth of its numbers one decimal less.
_MAX_RARE_SHARE = 0.02
# A row with more cells holds a day or several meters, so it loses only its last cell.
_MAX_ROLE_COLUMNS = 12
_DIGITS_TO_ZERO = str.maketrans("123456789", "0" * 9)


def scan_table(
    table: TableFile, copy_path: Path, timestamp_column: str | None, readings: RawReadings
) -> tuple[TableFile, ColumnSamples]:
    """Return `table`, or an undamaged copy at `copy_path`, and the samples of its columns."""
    if table.delimiter is None or (rows := _RowFormat(table, timestamp_column)).time_index is None:
        return table, sample_columns(table)
    # One pass both samples an intact file and shows that it is intact.
    samples = ColumnSamples(len(table.names))
    for block in read_line_blocks(table, table.data_offset):
        if (chunk := rows.parse_intact_block(block.content)) is None:
            copy = _write_repaired_copy(table, rows, copy_path, readings)
            return copy, sample_columns(copy)
        samples.add_chunk(chunk)
    return table, samples


def _write_repaired_copy(
    table: TableFile, rows: "_RowFormat", copy_path: Path, readings: RawReadings
) -> TableFile:
    """Each damaged line becomes its intact row or a blank line, so that line numbers remain."""
    numbers, line_count = [], len(rows.head.splitlines())
    with copy_path.open("wb") as file:
        file.write(rows.head)
        for block in read_line_blocks(table, table.data_offset):
            lines = block.content.splitlines(keepends=True)
            if rows.parse_intact_block(block.content) is None:
                for index, text in rows.repair_lines(block.content):
                    numbers.append(line_count + index + 1)
                    lines[index] = f"{text}\n".encode()
            file.writelines(lines)
            line_count += len(lines)
    if numbers:
        examples = ", ".join(map(str, numbers[:MAX_LISTED_LINES]))
        readings.add_finding(
            f"{table.display_name}: {len(numbers):,} damaged lines or repeated headers, of which "
            f"only whole rows count: line {examples}{', ...' * (len(numbers) > MAX_LISTED_LINES)}"
        )
    return replace(table, path=copy_path, end_offset=copy_path.stat().st_size)


def _mask_digits(text: str) -> str:
    return text.translate(_DIGITS_TO_ZERO)


def _count_decimals(cell: str) -> int:
    match = re.search(r"[.,](\d*)$", cell)
    return len(match[1]) if match else 0


def _find_time_index(names: list[str], cells: list[str], given_name: str | None) -> int | None:
    """Unix seconds count only under a header of times, since they resemble meter identifiers."""
    pattern = re.escape(fold_name(given_name)) if given_name else "|".join(TIMESTAMP_NAMES)
    for index, (name, cell) in enumerate(zip(names, cells, strict=False)):
        is_time = is_date_like(cell) or re.fullmatch(r"1\d{9}(\d{3}|\.\d+)?", cell)
        if is_time and re.fullmatch(pattern, fold_name(name)):
            return index
    return next((index for index, cell in enumerate(cells) if is_date_like(cell)), None)


class _RowFormat:
    """The format of the first rows of a table."""

    def __init__(self, table: TableFile, timestamp_column: str | None) -> None:
        assert table.delimiter is not None
        self._table, self._delimiter = table, table.delimiter
        with table.path.open("rb") as file:
            self.head = file.read(table.data_offset)
            lines = file.read(_SAMPLE_BYTES).splitlines()
            # The last line is whole only at the end of the file.
            lines = (lines[:-1] if file.read(1) else lines)[:_SAMPLE_LINES]
        self._head_lines = {line.strip("\ufeff ") for line in self.head.decode().splitlines()}
        self._head_lines = {line for line in self._head_lines if re.search(r"[^\W\d]", line)}
        rows = [
            split_line(text, table.delimiter)
            for text in map(bytes.decode, lines)
            if text and "\0" not in text
        ]
        lengths = Counter(map(len, rows))
        self._length = max(lengths, key=lambda length: (lengths[length], -length), default=0)
        self._max_length = max(self._length, len(table.names))
        rows = [cells for cells in rows if len(cells) == self._length]
        self._first_cells = {cells[0] for cells in rows}
        self._ends_with_number = 2 * sum(is_number(cells[-1]) for cells in rows) > len(rows)
        self._list_decimals = cache(self._scan_decimals)
        cells = rows[len(rows) // 2] if rows else []
        self.time_index = index = _find_time_index(table.names, cells, timestamp_column)
        if index is not None:
            shapes = Counter(_mask_digits(row[index]) for row in rows)
            usual = [shape for shape, count in shapes.most_common() if shape and count > 1]
            self._time_shapes = usual or [_mask_digits(cells[index])]
            head_rows = (split_line(line, table.delimiter) for line in self._head_lines)
            self._head_times = {"".join(row[index : index + 1]) for row in head_rows} - {""}

    def parse_intact_block(self, content: bytes) -> list[pa.Array] | None:
        """Return the columns of `content`, or None if one of its lines may be damaged."""
        assert self.time_index is not None
        if b"\0" in content or (
            not content.endswith(LINE_ENDINGS) and any(self.repair_lines(content))
        ):
            return None
        if (columns := self._parse_full_rows(content)) is None:
            return None
        times = columns[self.time_index]
        lengths = compute.binary_length(times)
        usual_lengths = pa.array(map(len, self._time_shapes), lengths.type)
        others = times.filter(compute.invert(compute.is_in(lengths, usual_lengths))).unique()
        has_header = any(compute.ends_with(times, text).true_count for text in self._head_times)
        return None if has_header or any(map(self._is_joined_time, others.to_pylist())) else columns

    def _parse_full_rows(self, content: bytes) -> list[pa.Array] | None:
        """Return None if a row of `content` has another length than the first rows."""
        try:
            table = replace(self._table, names=[""] * self._length)
            return table.parse_rows(content, range(self._length))
        except pa.ArrowInvalid:
            return None

    def repair_lines(self, content: bytes) -> Iterator[tuple[int, str]]:
        """Yield the index and the intact part of each damaged line."""
        multiline_indexes: set[int] = set()
        for cell in find_multiline_cells(content, self._delimiter):
            first = len(content[: cell.start() + 1].splitlines()) - 1
            multiline_indexes.update(range(first, first + len(cell[0].splitlines())))
        for index, line in enumerate(content.splitlines(keepends=True)):
            text = line.decode().rstrip("\r\n")
            if not text or index in multiline_indexes:
                continue
            if (intact := self._repair_line(text, line.endswith(LINE_ENDINGS))) != text:
                yield index, intact

    def _repair_line(self, line: str, is_terminated: bool) -> str:
        assert self.time_index is not None
        # A writer of fixed-width cells pads a name with NUL.
        unpadded = re.sub(r"(?<![^,;\t|])([^\W\d][^,;\t|\0]*)\0+(?![^,;\t|])", r"\1", line)
        if "\0" in (unpadded if line.count(self._delimiter) == self._length - 1 else line):
            return self._find_last_row(line.rpartition("\0")[2])
        cells = split_line(line, self._delimiter)
        time = "".join(cells[self.time_index : self.time_index + 1])
        is_joined = self._is_joined_time(time) or len(cells) > self._max_length
        # A last column of text may hold the title.
        if is_joined or self._ends_with_number or not self._is_time(time):
            for head_line in self._head_lines:
                before, found, after = line.strip("\ufeff ").partition(head_line)
                if found and not after and (not before or self._is_cut_row(before)):
                    return ""
        if is_joined:
            last_row = self._find_last_row(line)
            prefix = line.removesuffix(last_row)
            if last_row and prefix and self._is_cut_row(prefix):
                return last_row
        if len(cells) >= self._length and is_terminated:
            return line
        if len(cells) <= self.time_index + 1:
            is_whole_time = _mask_digits(time) in self._time_shapes
            is_cut_time = any(s[:-1].startswith(_mask_digits(time)) for s in self._time_shapes)
            is_short = len(cells) < self._length and not self._omits_last_cells
            is_cut = is_short or (is_cut_time and not is_whole_time and not is_terminated)
            return "" if is_cut and self._is_cut_row(line) else line
        if re.fullmatch(r"[-+\d.,:e]+", cells[-1]) and self._is_last_cell_cut(line, is_terminated):
            return line.rpartition(self._delimiter)[0] if len(cells) > _MAX_ROLE_COLUMNS else ""
        return line

    def _is_last_cell_cut(self, line: str, is_terminated: bool) -> bool:
        """Decide for a short or unterminated `line`. Raise InputError if both are possible."""
        *others, cell = split_line(line, self._delimiter)
        is_short = len(others) + 1 < self._length and not self._omits_last_cells
        if is_terminated and not is_short:
            return False
        if is_short and not is_terminated:
            return True
        count, decimals = _count_decimals(cell), self._list_decimals(len(others))
        similar_count = sum(other <= count for other in decimals)
        if not is_number(cell) or (len(decimals) >= _MIN_FORMAT_ROWS and not similar_count):
            return True
        if is_short and not 0 < count >= max(decimals, default=count + 1):
            problem = f"has {len(others) + 1} of {self._length} cells"
            remedy = "the missing delimiters"
        elif not is_short and similar_count < _MAX_RARE_SHARE * len(decimals) and similar_count:
            problem, remedy = "has no line break and unusually few decimals", "a line break"
        else:
            return False
        raise self._table.build_row_error(
            line,
            f"{problem}, so its last number may be cut; append {remedy} if it is whole, or else "
            "delete the line",
        )

    def _scan_decimals(self, index: int) -> list[int]:
        """Return the numbers of decimals in column `index` of the first full rows."""
        blocks = read_line_blocks(self._table, self._table.data_offset)
        rows = chain.from_iterable(self._split_rows(block.content) for block in blocks)
        return [
            _count_decimals(cells[index])
            for cells in islice(rows, _MAX_FORMAT_ROWS)
            if len(cells) >= max(self._length, index + 1) and is_number(cells[index])
        ]

    @cached_property
    def _omits_last_cells(self) -> bool:
        """A power loss cuts one line, so two short rows in sequence show the writer's format."""
        blocks = read_line_blocks(self._table, self._table.data_offset)
        uneven = (block for block in blocks if self._parse_full_rows(block.content) is None)
        rows = chain.from_iterable(self._split_rows(block.content) for block in uneven)
        return any(all(0 < len(cells) < self._length for cells in pair) for pair in pairwise(rows))

    def _split_rows(self, content: bytes) -> Iterator[list[str]]:
        """Yield the cells of each terminated line, or none unless it has a time and no NUL."""
        assert self.time_index is not None
        for line in content.decode().splitlines() if content.endswith(LINE_ENDINGS) else ():
            cells = [] if "\0" in line else split_line(line, self._delimiter)
            has_time = len(cells) > self.time_index and self._is_time(cells[self.time_index])
            yield cells if has_time else []

    def _is_time(self, cell: str) -> bool:
        has_date = is_date_like(cell) and not cell.endswith(tuple(self._head_times))
        return has_date or _mask_digits(cell) in self._time_shapes

    def _is_joined_time(self, cell: str) -> bool:
        """Return whether `cell` is a time that follows the start of another."""
        shape = _mask_digits(cell.strip())
        lengths = [len(shape) - len(usual) for usual in self._time_shapes if shape.endswith(usual)]
        # "1" before "1/2/2025" is a longer month.
        return min(lengths, default=0) > is_date_like(cell.strip())

    def _is_cut_row(self, text: str) -> bool:
        """Return whether `text` starts as a row does, up to the end of its time."""
        assert self.time_index is not None
        cells = [cell.strip('" ') for cell in text.split(self._delimiter)]
        if len(cells) <= self.time_index:
            return any(cell.startswith(cells[0]) for cell in self._first_cells)
        time = re.sub(r"\d+", "0", cells[self.time_index])
        return any(re.sub("0+", "0", shape).startswith(time) for shape in self._time_shapes)

    def _find_last_row(self, line: str) -> str:
        """Return the whole row with which `line` ends, or an empty string."""
        assert self.time_index is not None
        first, *others = line.split(self._delimiter)[-self._length :]
        if len(others) < self._length - 1:
            return ""
        if self.time_index:
            has_time = _mask_digits(others[self.time_index - 1].strip('" ')) in self._time_shapes
            starts = [cell for cell in self._first_cells if has_time and first.endswith(cell)]
            # After a cut number, "17" may also be the meter "7".
            is_whole = first in starts or line.count(self._delimiter) < self._length
            starts = [cell for cell in starts if cell == first] if is_whole else starts
        else:
            shapes = [shape for shape in self._time_shapes if _mask_digits(first).endswith(shape)]
            starts = [first[-len(shape) :] for shape in shapes]
            starts = [first] if first in starts else starts
        return self._delimiter.join([starts[0], *others]) if len(starts) == 1 else ""
