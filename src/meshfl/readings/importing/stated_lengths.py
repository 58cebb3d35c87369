"""The length that a row states for its interval, by a period or by a column of ends.

Energy is divided by that length, and not by the distance between rows. For example, after an outage
one row covers 08:00 to 12:00 among rows of 15 minutes.
"""

from contextlib import suppress

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from meshfl.errors import InputError
from meshfl.readings.cells import NO_TIMESTAMP, encode_text, parse_text
from meshfl.readings.importing.known_names import find_time_name
from meshfl.readings.importing.layouts import Layout
from meshfl.readings.importing.options import IntervalLabel
from meshfl.readings.importing.records import Clock
from meshfl.readings.importing.timestamps import (
    TimestampParser,
    find_period_end,
    has_time_of_day,
    parse_time_of_day,
)
from meshfl.readings.series import DAY_SECONDS

# An inclusive end such as 08:14 or 08:14:59, or a late clock, differs by at most this.
_MAX_ROUNDING_SECONDS = 60


def find_end_column(layout: Layout) -> int | None:
    """Return the only unused column whose known header names the ends of the intervals."""
    indexes = [
        index
        for index, cells in layout.descriptors.items()
        if (name := find_time_name(layout.table.names[index])) and name.label == IntervalLabel.END
        if any(parse_time_of_day(cell) or has_time_of_day(cell) for cell in cells)
    ]
    return indexes[0] if len(indexes) == 1 else None


def parse_lengths(
    parser: TimestampParser, starts: pa.Array, ends: pa.Array | None
) -> NDArray[np.int64] | None:
    """Return each row's seconds by the wall clock, or 0. Without `ends`, `starts` holds periods."""
    if ends is None and not any(
        map(find_period_end, parse_text(starts[:9]).drop_null().to_pylist())
    ):
        return None
    texts, indexes = encode_text(starts if ends is None else ends)
    texts = list(map(find_period_end, texts)) if ends is None else texts
    seconds, clocks = parser.parse_column(starts)
    times = [parse_time_of_day(text) for text in texts]
    if any(time is not None for time in times):
        end_times = np.array([-1 if time is None else time for time in times])[indexes]
        is_known = (end_times >= 0) & (clocks != Clock.UTC) & (seconds != NO_TIMESTAMP)
        return np.where(is_known, (end_times - seconds) % DAY_SECONDS, 0)
    with suppress(InputError):
        end_seconds, end_clocks = parser.parse_column(pa.array(texts, pa.string()))
        end_seconds, is_utc = end_seconds[indexes], end_clocks[indexes] == Clock.UTC
        is_known = (end_seconds != NO_TIMESTAMP) & (seconds != NO_TIMESTAMP)
        lengths = np.where(is_known & (is_utc == (clocks == Clock.UTC)), end_seconds - seconds, 0)
        # An end at 00:00 may have the date of its start.
        return np.where(lengths < -3600, lengths + DAY_SECONDS, lengths)
    return None


def apply_stated_lengths(
    seconds: NDArray[np.int64],
    measured: NDArray[np.int64],
    stated: NDArray[np.int64],
    spans_clock_change: NDArray[np.bool_],
) -> NDArray[np.int64]:
    """Return `measured`, except where a row clearly states another length.

    Ends that overlap a later row are those of a report or of another clock, so none of them counts.
    """
    stated, starts = np.where(spans_clock_change, 0, stated), np.unique(seconds)
    next_starts = np.append(starts, np.iinfo(np.int64).max)[starts.searchsorted(seconds, "right")]
    if (seconds + stated - _MAX_ROUNDING_SECONDS > next_starts).any():
        return measured
    is_different = (stated > 0) & (np.abs(stated - measured) > _MAX_ROUNDING_SECONDS)
    return np.where(is_different, stated, measured)
