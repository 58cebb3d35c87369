"""Refuses a table without a known column of meters, if an unused column seems to name several.

For example, `Transformer` holds T1, T2 and T3, and each is polled every 15 minutes, a few seconds
after the previous one. No two rows are duplicates, so they would pass for one meter.
"""

import re
import shlex

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from meshfl.readings.cells import encode_text
from meshfl.readings.files import group_indexes
from meshfl.readings.importing import known_names
from meshfl.readings.importing.known_names import matches_name
from meshfl.readings.importing.layouts import Layout
from meshfl.readings.importing.refusals import Refusals
from meshfl.readings.importing.timestamps import is_date_like

# The columns of the hour or the interval's number recur regularly too, and hold small numbers.
_NO_IDENTIFIER = re.compile(r"[-+]?(\d{1,2}|\d*[.,]\d+)|\d\d?[:h]\d\d.*")
_MIN_DISTANCE_COUNT = 3


def list_meter_candidates(layout: Layout) -> list[int]:
    if layout.device is not None or layout.values.are_meters or layout.times.offsets:
        return []
    return [
        index
        for index, cells in layout.descriptors.items()
        if len(cells) > 1
        and not matches_name(layout.table.names[index], known_names.CALENDAR_NAME)
        and not any(_NO_IDENTIFIER.fullmatch(cell) or is_date_like(cell) for cell in cells)
    ]


def check_interleaved_meters(
    header: str, column: pa.Array, seconds: NDArray[np.int64], refusals: Refusals
) -> None:
    """Add a problem if most rows recur regularly by their cell, with other rows between."""
    cells, codes = encode_text(column)
    times = np.unique(seconds)
    series = [np.unique(seconds[rows]) for _, rows in group_indexes(codes)]
    row_counts = [len(own) for own in series if _is_interleaved(own, times)]
    if len(row_counts) > 1 and 2 * sum(row_counts) > len(times):
        name = shlex.quote(header)
        refusals.add_problem(
            f"column {header!r} alternates between {', '.join(map(repr, cells[:4]))}, like meters",
            f"pass --device-column {name} if it names them, or else --ignore-column {name}",
        )


def _is_interleaved(own: NDArray[np.int64], times: NDArray[np.int64]) -> bool:
    if len(distances := np.diff(own)) < _MIN_DISTANCE_COUNT:
        return False
    median = np.median(distances)
    is_regular = np.abs(distances - median) <= 0.2 * median
    return bool((is_regular & (np.diff(times.searchsorted(own)) > 1)).mean() > 0.75)
