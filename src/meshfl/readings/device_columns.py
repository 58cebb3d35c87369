"""The optional columns of devices.csv and of an enrollment's table. An empty cell has no value."""

import math
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as compute

from meshfl.readings.cells import parse_text, parse_valid_numbers
from meshfl.readings.file_errors import ContentError
from meshfl.readings.tables import TableFile, open_named_columns

TEXT_COLUMNS = ("region", "weather_zone")
RATING_COLUMN = "rating_kw"
# In a file with semicolons, such a cell is either 1,600 kW or 1.6 kW.
_AMBIGUOUS_RATING_PATTERN = r"^[1-9]\d{0,2}[.,]\d{3}$"
_UNIT_COLUMNS = ("unit", "units", "rating_unit")
# Any other cell of such a column is kW or kVA, or names a business unit.
_OTHER_UNIT_PATTERN = r"(?i)^[mg]?(w|va)$"


def read_text_column(path: Path, name: str) -> list[str] | None:
    """Return a cell for each row with a `device_id`, or None if the table has no column `name`."""
    if (column := _read_device_column(path, name)) is None:
        return None
    texts: list[str] = parse_text(column[1]).to_pylist()
    return texts


def read_ratings(path: Path, accepts_missing_marks: bool = True) -> list[float | None] | None:
    """Like read_text_column, for RATING_COLUMN. A missing mark is a cell such as n/a or #REF!."""
    if (column := _read_device_column(path, RATING_COLUMN)) is None:
        return None
    table, cells, key_index = column
    ratings, is_invalid = parse_valid_numbers(table, cells)
    if not accepts_missing_marks and table.delimiter is not None:
        is_invalid |= np.isnan(ratings) & np.asarray(compute.not_equal(parse_text(cells), ""))
    problems = {
        "is no positive number; write it like 400, without a unit, or leave the cell empty": (
            is_invalid | (ratings <= 0) | np.isinf(ratings)
        )
    }
    if table.delimiter == ";":
        is_ambiguous = compute.match_substring_regex(parse_text(cells), _AMBIGUOUS_RATING_PATTERN)
        problems["is ambiguous; write it like 1600 or 1.6"] = np.asarray(is_ambiguous)
    for name in _UNIT_COLUMNS:
        if (units := read_text_column(path, name)) is not None:
            texts = pa.array(units, pa.string())
            has_other_unit = np.asarray(compute.match_substring_regex(texts, _OTHER_UNIT_PATTERN))
            problem = f"has another unit in the column {name!r}; convert it to kW"
            problems[problem] = has_other_unit & ~np.isnan(ratings)
    for problem, has_problem in problems.items():
        for row in np.flatnonzero(has_problem)[:1].tolist():
            location = f"device {row + 1}"
            if table.delimiter is not None:
                location = f"line {table.list_line_numbers([key_index])[row]}"
            content = f"the {RATING_COLUMN} {parse_text(cells)[row].as_py()[:80]!r}"
            raise ContentError(f"{table.display_name}, {location}", content, problem)
    return [None if math.isnan(rating) else rating for rating in ratings.tolist()]


def read_optional_columns(path: Path) -> dict[str, pa.Array]:
    """Return the optional columns that the table has, by name."""
    columns = {
        name: pa.array(texts, pa.string())
        for name in TEXT_COLUMNS
        if (texts := read_text_column(path, name)) is not None
    }
    if (ratings := read_ratings(path)) is not None:
        columns[RATING_COLUMN] = pa.array(ratings, pa.float64())
    return columns


def _read_device_column(path: Path, name: str) -> tuple[TableFile, pa.Array, int] | None:
    """Return the table, its cells in the rows with a `device_id`, and that column's index."""
    table, [key_index] = open_named_columns(path, "device_id")
    if (index := table.find_column(name)) is None:
        return None
    identifiers, cells = table.read_columns([key_index, index])
    return table, cells.filter(compute.not_equal(parse_text(identifiers), "")), key_index
