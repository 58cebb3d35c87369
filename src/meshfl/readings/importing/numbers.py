"""Numbers with either decimal mark and optional digit grouping."""

import re
from collections.abc import Iterator
from contextlib import suppress
from functools import cached_property

import numpy as np
import pyarrow as pa
import pyarrow.compute as compute
from numpy.typing import NDArray

from meshfl.readings.cells import cast_numbers, clean_numbers, find_mismatch
from meshfl.readings.importing.options import DecimalMark
from meshfl.readings.tables import TableFile

_TEMPLATE = r"^[+-]?(((\d+|[1-9]\d{0,2}(GROUP\d{3})+)(MARK\d*)?|MARK\d+)(e[+-]?\d+)?|inf)$"
_GROUP_SEPARATORS = {
    DecimalMark.POINT: "[,' \u2019\u00a0\u202f]",
    DecimalMark.COMMA: "[.' \u2019\u00a0\u202f]",
}
_PATTERNS = {
    mark: _TEMPLATE.replace("GROUP", _GROUP_SEPARATORS[mark]).replace("MARK", character)
    for mark, character in ((DecimalMark.POINT, r"\."), (DecimalMark.COMMA, ","))
}
_WHOLE_NUMBER = r"^[+-]?[1-9]\d*$"
# None stands for Parquet. A tab or a bar implies no mark.
_MARKS_BY_DELIMITER = {",": DecimalMark.POINT, None: DecimalMark.POINT, ";": DecimalMark.COMMA}


def is_number(cell: str) -> bool:
    return any(re.match(pattern, cell.lower()) for pattern in _PATTERNS.values())


class NumberParser:
    """Parses the value columns of one file, which share one decimal mark."""

    def __init__(
        self,
        table: TableFile,
        columns: list[int],
        mark: DecimalMark | None,
        *,
        has_typed_fractions: bool,
    ) -> None:
        self._has_typed_fractions = has_typed_fractions
        self._table = table
        self._columns = columns
        self._given_mark = mark

    def parse_columns(self, columns: list[pa.Array]) -> NDArray[np.float64]:
        """Return values indexed by [row, column]. An empty cell becomes NaN."""
        if any(_is_text(column) for column in columns):
            return self._parse_text(_join_text(columns)).reshape(len(columns), -1).T
        try:
            return np.array([cast_numbers(column) for column in columns]).T
        except pa.ArrowException as error:
            raise self._table.build_value_error(
                error,
                "occurred in a column without numbers; pass --value-column or --ignore-column",
            ) from None

    def _parse_text(self, cells: pa.Array) -> NDArray[np.float64]:
        mark = self._given_mark or self._detected_mark
        if mark == DecimalMark.POINT:
            with suppress(pa.ArrowInvalid):
                return cast_numbers(cells)
        text = clean_numbers(cells)
        if (invalid := find_mismatch(text, _PATTERNS[mark])) is not None:
            name = self._table.names[self._columns[invalid * len(self._columns) // len(text)]]
            raise self._table.build_value_error(
                cells[invalid].as_py().strip(),
                f"in column {name!r} is not a number with a decimal {mark}; correct it, or pass "
                "--decimal, --device-column, --value-column or --ignore-column",
            )
        text = compute.replace_substring_regex(text, _GROUP_SEPARATORS[mark], "")
        return cast_numbers(compute.replace_substring(text, ",", "."))

    @cached_property
    def _detected_mark(self) -> DecimalMark:
        """Scan up to the first chunk with a value, such as 0,5, that only one mark can explain."""
        example, has_whole_numbers = None, False
        for text in self._scan_text():
            point_count, comma_count = (
                compute.match_substring_regex(text, _PATTERNS[mark]).true_count
                for mark in (DecimalMark.POINT, DecimalMark.COMMA)
            )
            if point_count != comma_count:
                return DecimalMark.POINT if point_count > comma_count else DecimalMark.COMMA
            if (index := find_mismatch(text, r"^[^.,]*$|[a-z]")) is not None:
                example = text[index].as_py()
            has_whole_numbers |= bool(compute.match_substring_regex(text, _WHOLE_NUMBER).true_count)
        if example is None or (self._has_typed_fractions and "." in example):
            return DecimalMark.POINT
        # A fixed format of three decimals has no whole numbers, whereas 987 may precede 1.287.
        mark = DecimalMark.POINT if "." in example else DecimalMark.COMMA
        if mark == _MARKS_BY_DELIMITER.get(self._table.delimiter) and not has_whole_numbers:
            return mark
        raise self._table.build_value_error(
            example,
            "may have a decimal mark or a thousands separator; "
            "pass --decimal point or --decimal comma",
        )

    def _scan_text(self) -> Iterator[pa.Array]:
        for chunk in self._table.read_chunks(self._columns):
            yield clean_numbers(_join_text(chunk))


def _is_text(column: pa.Array) -> bool:
    return column.type in (pa.string(), pa.large_string(), pa.string_view())


def _join_text(columns: list[pa.Array]) -> pa.Array:
    return pa.concat_arrays([column.cast(pa.string()) for column in columns])
