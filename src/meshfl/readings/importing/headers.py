"""Finds an export's header, and samples each column so that its role can be recognized."""

import io
import re
from collections.abc import Callable, Iterable
from dataclasses import replace
from itertools import islice, pairwise

import pyarrow as pa

from meshfl.errors import InputError
from meshfl.readings.cells import NULL_PATTERN, encode_text
from meshfl.readings.importing.containers import Export
from meshfl.readings.importing.cues import Topic, has_cue
from meshfl.readings.importing.known_names import (
    TIMESTAMP_NAMES,
    UNIT_NAME,
    find_unit,
    fold_name,
    matches_name,
    split_unit,
)
from meshfl.readings.importing.options import ImportOptions
from meshfl.readings.importing.timestamps import is_date_like
from meshfl.readings.tables import MissingHeaderError, TableFile, is_blank, open_table, split_line

# Distinct cells sampled per column: more than a day has intervals of 5 minutes.
_SAMPLE_SIZE = 300
# A table is metadata if another header follows within this many lines.
_METADATA_LINES = 6
_NULL_CELL = re.compile(NULL_PATTERN)


class ColumnSamples:
    """Each column's first distinct cells, wherever in the table they are."""

    def __init__(self, column_count: int) -> None:
        self.cells: list[dict[str, None]] = [{} for _ in range(column_count)]

    def add_chunk(self, chunk: list[pa.Array]) -> None:
        # Rows may omit the last columns, or end with a delimiter.
        for sample, column in zip(self.cells, chunk, strict=False):
            if len(sample) < _SAMPLE_SIZE and not pa.types.is_nested(column.type):
                sample.update(dict.fromkeys(_list_distinct_cells(column)))


def sample_columns(table: TableFile) -> ColumnSamples:
    samples = ColumnSamples(len(table.names))
    for chunk in table.read_chunks(range(len(table.names))):
        samples.add_chunk(chunk)
    return samples


class Columns:
    """The columns of a table that have no role yet."""

    def __init__(self, table: TableFile, samples: ColumnSamples, options: ImportOptions) -> None:
        self.table = table
        self.names = dict(enumerate(table.names))
        self._raw_samples = list(map(list, samples.cells))
        self._samples = [[c for c in cells if not _is_null(c)] for cells in self._raw_samples]
        names_by_flag = {
            "--device-column": (options.device_column,),
            "--timestamp-column": (options.timestamp_column,),
            "--time-column": (options.time_column,),
            "--value-column": options.value_columns,
            "--subtract-column": options.subtract_columns,
            "--channel-column": options.channel_columns,
            "--scale-column": (options.scale_column,),
            "--missing-mark": tuple(name for name, _ in options.missing_marks),
            "--ignore-column": options.ignore_columns,
        }
        for flag, names in names_by_flag.items():
            for name in (name for name in names if name is not None):
                if (index := _find_named_column(table, name)) is None:
                    raise InputError(
                        f"{table.display_name}: no column {name!r} among {table.names[:12]}; "
                        f"{flag} applies to every file, so each needs a column of that name"
                    )
                self.names.pop(index, None)

    def get_index(self, name: str) -> int:
        """Return the column that an option names."""
        index = _find_named_column(self.table, name)
        return self.table.require_column(name) if index is None else index

    def get_sample(self, index: int) -> list[str]:
        """Return the column's first distinct cells, without those that stand for a gap."""
        return self._samples[index]

    def get_raw_sample(self, index: int) -> list[str]:
        return self._raw_samples[index]

    def take_column(self, given: str | None, patterns: Iterable[str], flag: str) -> int | None:
        """Return the column named `given`, or else the match of the earliest of `patterns`."""
        if given is not None:
            return self.get_index(given)
        return self.take_single(next(filter(None, map(self.find_by_name, patterns)), []), flag)

    def take_single(self, candidates: list[int], flag: str) -> int | None:
        if len(candidates) > 1:
            raise self.build_choice_error(candidates, flag)
        for index in candidates:
            del self.names[index]
        return candidates[0] if candidates else None

    def find_by_name(self, pattern: str) -> list[int]:
        return [i for i, name in self.names.items() if re.fullmatch(pattern, fold_name(name))]

    def find_by_content(self, predicate: Callable[[str], object]) -> list[int]:
        """Return the columns in which most of the first few distinct cells satisfy `predicate`."""
        samples = {index: self.get_sample(index)[:9] for index in self.names}
        return [
            index
            for index, cells in samples.items()
            if cells and 2 * sum(bool(predicate(cell)) for cell in cells) >= len(cells)
        ]

    def build_choice_error(self, candidates: list[int], flag: str) -> InputError:
        names = [self.table.names[index] for index in candidates] or self.table.names
        return InputError(
            f"{self.table.display_name}: cannot choose among the columns {names[:12]}; pass {flag}"
        )


def has_column(table: TableFile, name: str) -> bool:
    return _find_named_column(table, name) is not None


def _find_named_column(table: TableFile, name: str) -> int | None:
    # "A+" and "A-" differ only in punctuation.
    if table.names.count(name) == 1:
        return table.names.index(name)
    # A row of units has extended the names.
    extended = [i for i, other in enumerate(table.names) if other.startswith(f"{name} (")]
    index = table.find_column(name)
    return extended[0] if index is None and len(extended) == 1 else index


def open_export(export: Export, options: ImportOptions) -> tuple[TableFile, list[str]]:
    """Return the table, and the title lines above its header."""
    given = options.timestamp_column
    metadata_headers: list[list[str]] = []
    while True:
        table = open_table(
            export.path,
            lambda cells, below: cells not in metadata_headers and _is_header(cells, below, given),
            f"with the --timestamp-column {given!r}"
            if given
            else "that names a timestamp column; add a header line or pass --timestamp-column",
            export.display_name,
        )
        if table.delimiter is None:
            return table, []
        with table.path.open("rb") as file:
            title_lines = file.read(table.header_offset).decode("utf-8-sig").splitlines()
            file.seek(table.data_offset)
            first_lines = list(islice(io.TextIOWrapper(file, "utf-8", newline=""), _METADATA_LINES))
        rows = [split_line(line, table.delimiter) for line in first_lines if not is_blank(line)]
        if not any(_starts_table(*pair, table, given) for pair in pairwise(rows[1:])):
            break
        metadata_headers.append(table.names)
    table, titles = _take_subheaders(table, first_lines)
    for line in title_lines:
        if _has_column_units(table, cells := split_line(line, table.delimiter or ",")):
            table = _append_units(table, ["", *cells[1:]])
        elif not is_blank(line):
            titles.append(line.strip(",;|\t "))
    return replace(table, allows_short_rows=True), titles


def has_header(export: Export) -> bool:
    """Return whether `export` has a header with a timestamp column, even an invalid one."""
    try:
        open_export(export, ImportOptions())
    except InputError as error:
        return not isinstance(error, MissingHeaderError)
    return True


def _starts_table(
    cells: list[str], following: list[str], table: TableFile, timestamp_column: str | None
) -> bool:
    """Return whether `cells` is another header than that of `table`, which is then metadata."""
    has_other_length = len(list(filter(None, cells))) != len(list(filter(None, table.names)))
    is_header = _is_header(cells, following, timestamp_column)
    return has_other_length and is_header and any(map(is_date_like, following))


def _take_subheaders(table: TableFile, lines: list[str]) -> tuple[TableFile, list[str]]:
    """Skip the `lines` of text below the header. A row of units extends the column names."""
    subtitles = []
    for line in lines:
        cells = split_line(line, table.delimiter or ",")
        if "\0" in line or cells == table.names:
            break
        if any(is_date_like(cell) or re.fullmatch(r"\W*\d[-+\d.,:]*", cell) for cell in cells):
            break
        if any(find_unit(cell) or has_cue(cell, Topic.UNIT) for cell in cells):
            # The first cell may be the label of the row.
            label = "" if matches_name(cells[0], UNIT_NAME, "ts") else cells[0]
            table = _append_units(table, [label, *cells[1:]])
        elif not is_blank(line):
            subtitles.append(line.strip(",;|\t \r\n"))
        table = replace(table, data_offset=table.data_offset + len(line.encode()))
    return table, subtitles


def _has_column_units(table: TableFile, cells: list[str]) -> bool:
    """Return whether the `cells` of a title line give the columns different known units."""
    units = [find_unit(cell) for cell in cells[1:] if cell]
    # In "Zone,A,W", the label makes the symbols names. That of a unit row may be a date format.
    return (
        len(cells) == len(table.names)
        and matches_name(cells[0], UNIT_NAME, "[dmyhstj/]*")
        and None not in units
        and len(set(units)) > 1
    )


def _append_units(table: TableFile, cells: list[str]) -> TableFile:
    units = {i: text for i, cell in enumerate(cells) if (text := cell.strip("()[]")) != "-"}
    names = [
        f"{name} ({unit})" if (unit := units.get(i)) and not _ends_with_unit(name, unit) else name
        for i, name in enumerate(table.names)
    ]
    return replace(table, names=names)


def _ends_with_unit(name: str, unit: str) -> bool:
    stated = split_unit(name)[1]
    return stated is not None and stated == find_unit(unit)


def _is_null(cell: str) -> bool:
    return _NULL_CELL.match(cell.lower()) is not None


def _list_distinct_cells(column: pa.Array) -> list[str]:
    try:
        return encode_text(column.unique()[:_SAMPLE_SIZE])[0]
    except (pa.ArrowInvalid, pa.ArrowNotImplementedError):
        # Binary data has no text form, and so no role.
        return []


def _is_header(cells: list[str], following: list[str], timestamp_column: str | None) -> bool:
    names = [fold_name(cell) for cell in cells if cell]
    if len(cells) < 2 or any(map(is_date_like, cells[:20])):
        return False
    if timestamp_column:
        return fold_name(timestamp_column) in names
    if len(names) >= 2 and any(re.fullmatch("|".join(TIMESTAMP_NAMES), name) for name in names):
        return True
    while following and not following[-1] and len(following) > len(names):
        following = following[:-1]
    return (
        len(names) >= len(following) - 1
        and all(cells[1 : len(following)])
        and any(map(is_date_like, following[:20]))
        and any(
            (re.fullmatch(r"[-+\d.,]+", cell) and not is_date_like(cell)) or _is_null(cell)
            for cell in following
        )
    )
