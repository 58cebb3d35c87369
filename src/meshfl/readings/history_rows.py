"""Parses a CSV history file: every intact row counts, and every other line is reported.

A row is intact if it has the header's length, an ISO 8601 timestamp with an offset, and a number or
a gap. A blank line and a repeated header are neither rows nor damage. A last line without a line
break counts only if its last cell cannot have been cut: `12.34` does after `11.20`, but not `12`.
"""

import re
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from meshfl.errors import InputError
from meshfl.readings.cells import (
    NO_TIMESTAMP,
    NUMBER_PROBLEM,
    TIMESTAMP_PROBLEM,
    parse_text,
    parse_valid_microseconds,
    parse_valid_numbers,
)
from meshfl.readings.csv_lines import (
    LINE_ENDINGS,
    LineBlock,
    find_line_number,
    read_line_blocks,
    split_rows,
)
from meshfl.readings.damaged_lines import MAX_LISTED_LINES, DamagedLines
from meshfl.readings.file_errors import ContentError
from meshfl.readings.tables import MALFORMED_ROW_PROBLEM, TableFile, normalize_name

_UNTERMINATED_PROBLEM = "may be incomplete; end its line with a line break"
_MISSING_TIMESTAMP_PROBLEM = "is a load in a row without a timestamp"
# An unterminated line is compared with the rows in this many bytes before it.
_COMPARED_BYTES = 4096
# A cell's integer part, and its decimals beyond the precision of a stored load.
_VARIABLE_DIGITS = re.compile(r"^[+-]?\d*|(?<=[.,]\d{6})\d+")


class HistoryRows(NamedTuple):
    """The intact rows of `block`."""

    block: LineBlock
    timestamp_cells: pa.Array
    timestamps_us: NDArray[np.int64]
    loads: NDArray[np.float64]
    # By index of a line in the block, why it does not count.
    problems: dict[int, str]


def read_history_rows(table: TableFile, columns: list[int], offset: int) -> Iterator[HistoryRows]:
    """Parse the timestamp and load `columns` from byte `offset`."""
    return (parse_history_rows(table, columns, block) for block in read_line_blocks(table, offset))


def parse_history_rows(table: TableFile, columns: list[int], block: LineBlock) -> HistoryRows:
    (timestamp_cells, load_cells), line_indexes, malformed = split_rows(
        table, block.content, columns
    )
    timestamps_us, is_invalid_time = parse_valid_microseconds(timestamp_cells)
    loads, is_invalid_load = parse_valid_numbers(table, load_cells)
    has_timestamp = timestamps_us != NO_TIMESTAMP
    problems = dict.fromkeys(malformed, MALFORMED_ROW_PROBLEM)
    for row in np.flatnonzero(is_invalid_load | (~has_timestamp & ~np.isnan(loads))).tolist():
        problems[line_indexes[row]] = (
            NUMBER_PROBLEM if is_invalid_load[row] else _MISSING_TIMESTAMP_PROBLEM
        )
    for row in np.flatnonzero(is_invalid_time).tolist():
        problems[line_indexes[row]] = TIMESTAMP_PROBLEM
        load_name = load_cells[row].as_py()
        is_header = normalize_name(timestamp_cells[row].as_py()) == "timestamp"
        # A header can continue a row that was cut in its load.
        if is_header and not normalize_name(load_name)[:1].isdigit():
            del problems[line_indexes[row]]
            _check_repeated_header(table, block, line_indexes[row], load_name)
    is_intact = has_timestamp & ~is_invalid_load
    is_terminated = block.content.endswith(LINE_ENDINGS)
    if not is_terminated and is_intact.any() and _may_be_truncated(table, columns, block):
        is_intact[:], problems = False, {0: _UNTERMINATED_PROBLEM}
    if not is_intact.all():
        timestamp_cells = timestamp_cells.filter(is_intact)
        timestamps_us, loads = timestamps_us[is_intact], loads[is_intact]
    return HistoryRows(block, timestamp_cells, timestamps_us, loads, problems)


def _check_repeated_header(table: TableFile, block: LineBlock, index: int, load_name: str) -> None:
    """Refuse a header below which the load column has another meaning. A cut name has not."""
    if not "loadkw".startswith(normalize_name(load_name)):
        number = find_line_number(table, block.start_offset) + index
        raise InputError(
            f"{table.display_name}, line {number}: the header is repeated with another name in "
            "the column of load_kw; give all rows the same columns"
        )


def _may_be_truncated(table: TableFile, columns: list[int], line: LineBlock) -> bool:
    """Return whether the timestamp or the load ends the unterminated `line`, and is too short."""
    assert table.delimiter is not None
    if any(table.names[(column := max(columns)) + 1 :]) or line.content.endswith(b'"'):
        return False
    with table.path.open("rb") as file:
        start = file.seek(max(table.data_offset, line.start_offset - _COMPARED_BYTES))
        content = file.read(line.start_offset - start) + line.content + b"\n"
    *earlier, cell = parse_text(split_rows(table, content, [column]).columns[0]).to_pylist()
    if cell and line.content.endswith(table.delimiter.encode()):
        return False
    lengths = [_measure_fixed_part(other) for other in earlier if other[-1:].isdigit()]
    return not 0 < max(lengths, default=0) <= _measure_fixed_part(cell)


def _measure_fixed_part(cell: str) -> int:
    return len(_VARIABLE_DIGITS.sub("", cell))


def add_damaged_lines(table: TableFile, rows: HistoryRows, earlier: DamagedLines) -> DamagedLines:
    """Return `earlier` with the lines of `rows` that do not count."""
    if not rows.problems:
        return earlier
    numbers, problem = earlier.first_numbers, rows.problems[min(rows.problems)]
    if indexes := sorted(rows.problems)[: MAX_LISTED_LINES - len(numbers)]:
        first_number = find_line_number(table, rows.block.start_offset)
        numbers = (*numbers, *(first_number + index for index in indexes))
    line_count = earlier.line_count + len(rows.problems)
    return DamagedLines(line_count, numbers, earlier.first_problem or problem)


def build_line_error(table: TableFile, columns: list[int]) -> InputError | None:
    """Return the error for a file that has a damaged line and no intact row."""
    error = None
    for rows in read_history_rows(table, columns, table.data_offset):
        if len(rows.loads):
            return None
        if rows.problems and error is None and rows.block.content.endswith(LINE_ENDINGS):
            index, problem = min(rows.problems.items())
            number = find_line_number(table, rows.block.start_offset) + index
            text = rows.block.content.splitlines()[index][:80].decode(errors="replace")
            error = ContentError(f"{table.display_name}, line {number}", repr(text), problem)
    return error
