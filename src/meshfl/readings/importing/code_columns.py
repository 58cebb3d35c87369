"""Refuses an unused column whose cells may qualify their rows, in whatever language.

For example, a column `Q` that alternates between A and N for one meter may give a direction or mark
missing rows. A column that is constant for each meter, such as its region, is not refused.
"""

import re
import shlex

import numpy as np
import pyarrow as pa
import pyarrow.compute as compute
from numpy.typing import NDArray

from meshfl.readings.cells import encode_text
from meshfl.readings.importing import known_names
from meshfl.readings.importing.known_names import matches_name
from meshfl.readings.importing.numbers import is_number
from meshfl.readings.importing.records import SeriesKey
from meshfl.readings.importing.refusals import Refusals
from meshfl.readings.importing.timestamps import is_date_like

# A column with more distinct cells is a measurement or prose, and a longer cell is a word.
MAX_CODE_COUNT = 5
_MAX_CODE_LENGTH = 3


def may_hold_codes(header: str, cells: list[str]) -> bool:
    return (
        1 < len(cells) <= MAX_CODE_COUNT
        and not (
            header and matches_name(header, known_names.CALENDAR_NAME, known_names.PERIOD_NAME)
        )
        and not any(is_date_like(cell) or re.search(r"\d[.,:]\d", cell) for cell in cells)
    )


class CodeColumn:
    """Records whether the column varies within a series, and the range of values of each cell."""

    def __init__(self, header: str) -> None:
        self._header = header
        self._is_varying = False
        self._first_cells: dict[SeriesKey, str] = {}
        self._ranges: dict[str, tuple[float, float]] = {}

    def add_rows(
        self,
        column: pa.Array,
        keys: list[SeriesKey],
        key_indexes: NDArray[np.intp],
        values: NDArray[np.float64],
    ) -> None:
        """`key_indexes` holds each row's index in `keys`, and `values` is by [row, column]."""
        cells, codes = encode_text(column)
        for code, cell in enumerate(cells):
            is_selected = codes == code
            selected = values[is_selected]
            # Rows that are gaps anyway need no interpretation.
            if not len(finite := selected[np.isfinite(selected)]):
                continue
            low, high = self._ranges.get(cell, (np.inf, -np.inf))
            self._ranges[cell] = min(low, finite.min()), max(high, finite.max())
            self._is_varying = self._is_varying or any(
                self._first_cells.setdefault(keys[index], cell) != cell
                for index in compute.unique(key_indexes[is_selected]).to_pylist()
            )

    def check_cells(self, refusals: Refusals) -> None:
        if not self._is_varying:
            return
        cells = list(self._ranges)
        has_varying_values = any(low < high for low, high in self._ranges.values())
        placeholders = [
            cell
            for cell, (low, high) in self._ranges.items()
            if low == high and (high <= 0 or re.fullmatch(r"9{3,}\.[09]+", str(high)))
        ]
        is_known = all(matches_name(cell, known_names.VALID_MARK) for cell in cells) or all(
            matches_name(cell, known_names.PART_NAME, "|-") for cell in cells
        )
        if placeholders and has_varying_values:
            mark, problem = placeholders[0], "the rows with one of these all have the same value"
        elif not is_known and all(len(c) <= _MAX_CODE_LENGTH and not is_number(c) for c in cells):
            mark, problem = cells[-1], "no known header explains these codes"
        else:
            return
        name = shlex.quote(self._header)
        refusals.add_problem(
            f"column {self._header!r} says {', '.join(map(repr, cells))}, and {problem}",
            f"pass each mark of a missing row like --missing-mark "
            f"{shlex.quote(f'{self._header}={mark}')}, or --channel-column {name} with "
            f"--subtract-channel for each cell that means export, or else --ignore-column {name}",
        )
