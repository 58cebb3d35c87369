"""Averages successive readings that rounding has moved into one second, as happens at 1 Hz."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as compute
from numpy.typing import NDArray

from meshfl.readings.cells import cast_microseconds, parse_text

# Of a time of day, or of Unix seconds or milliseconds.
_FRACTION_PATTERN = r"(?::\d\d[.,]|^1\d{9}\.?)(?P<digits>\d\d?)"
# Closer rows may be one poll of several meters or channels, and so remain duplicates.
_MIN_DISTANCE_CENTISECONDS = 50
# From this interval on, rounding to seconds changes the load of an interval by at most 1%.
_MIN_COARSE_SECONDS = 100


def parse_rounding_errors(column: pa.Array) -> NDArray[np.int8]:
    """Return by how many centiseconds each time in `column` exceeds its nearest second."""
    centiseconds = np.zeros(len(column), np.int64)
    if pa.types.is_timestamp(column.type):
        centiseconds = cast_microseconds(column) // 10_000
    elif compute.match_substring_regex(parse_text(column[:100]), _FRACTION_PATTERN).true_count:
        # Most times repeat in the rows of each meter.
        cells = parse_text(column).dictionary_encode()
        [digits] = compute.extract_regex(cells.dictionary, _FRACTION_PATTERN).flatten()
        numbers = compute.utf8_rpad(digits.fill_null(""), 2, "0").cast(pa.int64())
        centiseconds = np.asarray(numbers.take(cells.indices))
    return ((centiseconds + 50) % 100 - 50).astype(np.int8)


def average_rounded_rows(
    seconds: NDArray[np.int64], rounding_errors: NDArray[np.int8], values: NDArray[np.float64]
) -> tuple[NDArray[np.bool_], NDArray[np.float64]]:
    """Return the mask of the rows of one series that remain, and their values."""
    is_distant = np.abs(np.diff(rounding_errors)) >= _MIN_DISTANCE_CENTISECONDS
    is_first = np.append(True, ~is_distant | (seconds[1:] != seconds[:-1]))
    groups, has_value = is_first.cumsum() - 1, np.isfinite(values)
    with np.errstate(invalid="ignore"):
        means = np.bincount(groups, np.where(has_value, values, 0)) / np.bincount(groups, has_value)
    return is_first, means


def interpolate_totals(
    seconds: NDArray[np.int64], rounding_errors: NDArray[np.int8], totals: NDArray[np.float64]
) -> NDArray[np.float64]:
    """Return the `totals` of a register at the rounded `seconds`. A zero may be a placeholder."""
    rows = np.flatnonzero(np.isfinite(totals) & (totals != 0))
    times, first_rows, indexes = np.unique(
        100 * seconds[rows] + rounding_errors[rows], return_index=True, return_inverse=True
    )
    if len(times) < 3 or np.median(np.diff(times)) >= 100 * _MIN_COARSE_SECONDS:
        return totals
    slopes = np.diff(totals[rows[first_rows]]) / np.diff(times)
    # The minmod limiter keeps a reset or a faulty total from spreading to the adjacent rows.
    limited = np.median([slopes[:-1], slopes[1:], np.zeros(len(slopes) - 1)], axis=0)
    result = totals.copy()
    result[rows] -= rounding_errors[rows] * np.pad(limited, 1, "edge")[indexes]
    return result
