"""Finds an export's header, and samples each column so that its role can be recognized."""

import io
import re
from collections.abc import Callable, Iterable
from dataclasses import replace

import pyarrow as pa

from meshfl.errors import InputError
from meshfl.readings.cells import NULL_PATTERN, encode_text
from meshfl.readings.importing.containers import Export
from meshfl.readings.importing.exact_names import names_only_load
from meshfl.readings.importing.options import ImportOptions
from meshfl.readings.importing.timestamps import is_date_like
from meshfl.readings.importing.unit_evidence import holds_only_units
from meshfl.readings.importing.units import find_declared_unit, names_other_quantity
from meshfl.readings.importing.vocabulary import TIMESTAMP_NAMES, UNIT_NAMES, fold_name
from meshfl.readings.tables import TableFile, open_table, split_line

# Distinct cells sampled per column: more than a day has intervals of 5 minutes.
_SAMPLE_SIZE = 300


class Columns:
    """The columns of a table that have no role yet."""

    def __init__(self, table: TableFile, options: ImportOptions) -> None:
        self.table = table
        self.names = dict(enumerate(table.names))
        self._samples = _sample_columns(table)
        names_by_flag = {
            "--device-column": (options.device_column,),
            "--timestamp-column": (options.timestamp_column,),
            "--time-column": (options.time_column,),
            "--value-column": options.value_columns,
            "--subtract-column": options.subtract_columns,
            "--channel-column": (options.channel_column,),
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
    table = open_table(
        export.path,
        lambda cells, following: _is_header(cells, following, given),
        f"with the --timestamp-column {given!r}"
        if given
        else "that names a timestamp column; add a header line or pass --timestamp-column",
        export.display_name,
    )
    if table.delimiter is None:
        return table, []
    with table.path.open("rb") as file:
        title_lines = file.read(table.header_offset).decode().splitlines()
        file.seek(table.data_offset)
        first_line = io.TextIOWrapper(file, "utf-8", newline="").readline()
    table = _merge_unit_row(table, first_line)
    for line in [line for line in title_lines if _has_column_units(table, line)]:
        cells = split_line(line, table.delimiter or ",")
        table = _append_units(table, [cell if _names_unit(cell) else "" for cell in cells])
        title_lines.remove(line)
    return replace(table, allows_short_rows=True), title_lines


def _names_unit(cell: str) -> bool:
    is_symbol = len(fold_name(cell)) <= len("kvarh")
    return is_symbol and bool(find_declared_unit(cell) or names_other_quantity(f"({cell})"))


def _has_column_units(table: TableFile, line: str) -> bool:
    """Return whether the title `line` gives the columns different units."""
    cells = split_line(line, table.delimiter or ",")
    units = set(filter(_names_unit, cells))
    if len(cells) != len(table.names) or len(units) < 2 or not any(map(find_declared_unit, units)):
        return False
    # In "Zone,A,W", the label makes the symbols names. That of a unit row may be a date format.
    labels = [cell for cell in cells if cell and cell not in units]
    if labels == cells[:1] and holds_only_units(cells[0], cells):
        return True
    return all(
        names_only_load(
            cell, *UNIT_NAMES, *TIMESTAMP_NAMES, "[dmyhstj]+|measure(ment)?|engineering"
        )
        for cell in labels
    )


def _merge_unit_row(table: TableFile, line: str) -> TableFile:
    """If `line`, the first below the header, holds only units, append them to the column names."""
    cells = split_line(line, table.delimiter or ",")
    if re.search(r"\d\d|\b\d", line) or not any(map(find_declared_unit, cells)):
        return table
    return replace(_append_units(table, cells), data_offset=table.data_offset + len(line.encode()))


def _append_units(table: TableFile, cells: list[str]) -> TableFile:
    units = dict(enumerate(cell.strip("()[]") for cell in cells))
    names = [f"{name} ({units[i]})" if units.get(i) else name for i, name in enumerate(table.names)]
    return replace(table, names=names)


def _sample_columns(table: TableFile) -> list[list[str]]:
    """Return each column's first distinct cells, wherever in the table they are."""
    samples: list[dict[str, None]] = [{} for _ in table.names]
    for chunk in table.read_chunks(range(len(samples))):
        for sample, column in zip(samples, chunk, strict=True):
            if len(sample) < _SAMPLE_SIZE and not pa.types.is_nested(column.type):
                sample.update(dict.fromkeys(_list_distinct_cells(column)))
    return [[cell for cell in sample if not _is_null(cell)] for sample in samples]


def _is_null(cell: str) -> bool:
    return re.match(NULL_PATTERN, cell.lower()) is not None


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
