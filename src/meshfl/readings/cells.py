"""Converts columns of a table to text, numbers and instants."""

from contextlib import suppress
from datetime import datetime

import numpy as np
import pyarrow as pa
import pyarrow.compute as compute
from numpy.typing import NDArray

from meshfl.readings.posted import MICROSECONDS_PER_SECOND
from meshfl.readings.tables import FORMULA_TEXT, TableFile

# Matches a lowercase cell that stands for a gap. In every language, a spreadsheet error is "#" and
# a word, as in #N/A, #DIV/0! and #WERT!, or LibreOffice's "Err:502".
NULL_PATTERN = r"^(|null|na|n/a|nan|none|--?|\?|\\n|#[^\s\d#!?]+(0!|[!?])?|err:\d{3})$"
# Stands for an empty timestamp cell.
NO_TIMESTAMP = np.iinfo(np.int64).min
NUMBER_PATTERN = r"^[+-]?((\d+\.?\d*|\.\d+)(e[+-]?\d+)?|inf|infinity)$"
NUMBER_PROBLEM = "is not a number; write it like 1234.5"
TIMESTAMP_PROBLEM = (
    "is not an ISO 8601 timestamp with an offset, like 2025-01-31T08:15:00+01:00; "
    "correct it, or convert the file with `meshfl import`"
)
_UNITS_PER_SECOND = {"s": 1, "ms": 10**3, "us": 10**6, "ns": 10**9}
# More distant dates are clipped, so that they cannot overflow into plausible ones.
_MAX_MICROSECONDS = 1 << 62


def parse_text(column: pa.Array) -> pa.Array:
    """Return cells as text without padding or formula quotes; a null becomes the empty string."""
    text = compute.utf8_trim_whitespace(column.cast(pa.string())).fill_null("")
    if compute.starts_with(text, "=").true_count:
        return compute.replace_substring_regex(text, FORMULA_TEXT.pattern, r"\1")
    return text


def encode_text(column: pa.Array) -> tuple[list[str], NDArray[np.int32]]:
    """Return the distinct texts of `column`, and each cell's index among them."""
    raw = column if pa.types.is_dictionary(column.type) else column.cast(pa.string())
    raw = raw.dictionary_encode()
    # The extra last entry stands for nulls.
    texts = pa.concat_arrays(
        [parse_text(raw.dictionary), pa.array([""] if raw.null_count else [], pa.string())]
    )
    encoded = texts.dictionary_encode()
    indexes = encoded.indices.take(raw.indices.fill_null(len(raw.dictionary)))
    return encoded.dictionary.to_pylist(), indexes.to_numpy()


def clean_numbers(column: pa.Array) -> pa.Array:
    """Return numeric cells as lowercase text, with nulls for those that match NULL_PATTERN."""
    text = compute.replace_substring(compute.ascii_lower(parse_text(column)), "\u2212", "-")
    # Accounting software writes a negative number as (1.5) or 1.5-.
    text = compute.replace_substring_regex(text, r"^\((\d.*)\)$|^(\d.*)-$", r"-\1\2")
    return compute.if_else(compute.match_substring_regex(text, NULL_PATTERN), None, text)


def find_mismatch(text: pa.Array, pattern: str) -> int | None:
    """Return the index of the first cell that is neither null nor matched by `pattern`."""
    index: int = compute.index(compute.match_substring_regex(text, pattern), False).as_py()
    return None if index < 0 else index


def parse_numbers(table: TableFile, column: pa.Array) -> NDArray[np.float64]:
    """Parse numbers; semicolon files may use decimal commas. Empty cells become NaN."""
    numbers, is_invalid = parse_valid_numbers(table, column)
    _refuse_invalid_cells(table, column, is_invalid, NUMBER_PROBLEM)
    return numbers


def parse_valid_numbers(
    table: TableFile, column: pa.Array
) -> tuple[NDArray[np.float64], NDArray[np.bool_]]:
    """Like `parse_numbers`, but return NaN for an invalid cell, and the mask of those cells."""
    with suppress(pa.ArrowInvalid, pa.ArrowNotImplementedError):
        return cast_numbers(column), np.zeros(len(column), np.bool_)
    text = _remove_digit_grouping(clean_numbers(column))
    has_comma, has_point = (compute.match_substring(text, mark) for mark in ",.")
    if table.delimiter == ";" and has_comma.true_count > has_point.true_count:
        # Beside decimal commas, a point groups digits or is a mistake, so its cell is invalid.
        text = compute.replace_substring(compute.replace_substring(text, ".", "?"), ",", ".")
    is_valid = compute.match_substring_regex(text, NUMBER_PATTERN).fill_null(True)
    return cast_numbers(compute.if_else(is_valid, text, None)), ~np.asarray(is_valid)


def _refuse_invalid_cells(
    table: TableFile, column: pa.Array, is_invalid: NDArray[np.bool_], problem: str
) -> None:
    if is_invalid.any():
        raise table.build_value_error(parse_text(column)[int(is_invalid.argmax())].as_py(), problem)


def _remove_digit_grouping(text: pa.Array) -> pa.Array:
    """Ungroup the numbers that have one reading only: 1,234.5 and 1 234, but not 1,234."""
    for separator, fraction in ((",", r"\.\d+"), (r"\.", r",\d+"), (r"['\pZ]", r"([.,]\d+)?")):
        pattern = rf"^[+-]?\d{{1,3}}({separator}\d{{3}})+{fraction}$"
        is_grouped = compute.match_substring_regex(text, pattern)
        if is_grouped.true_count:
            ungrouped = compute.replace_substring_regex(text, separator, "")
            text = compute.if_else(is_grouped, ungrouped, text)
    return text


def cast_numbers(column: pa.Array) -> NDArray[np.float64]:
    if pa.types.is_string(column.type):
        column = compute.if_else(compute.equal(column, ""), None, column)
    return np.asarray(column.cast(pa.float64(), safe=False))


def parse_instant(text: str) -> datetime | None:
    """Return None unless `text` is ISO 8601 with an offset."""
    with suppress(ValueError):
        # fromisoformat stops at a NUL character, and would accept what precedes it.
        if "\0" not in text and (instant := datetime.fromisoformat(text.upper())).tzinfo:
            return instant
    return None


def cast_instants(
    column: pa.Array, zone: str | None = "UTC", *, rounds_to_nearest: bool = False
) -> NDArray[np.int64]:
    """Return Unix seconds of timestamps or ISO 8601 text, or raise pyarrow.ArrowInvalid.

    Text must have offsets, unless `zone` is None: then it must have none.
    """
    return _convert_to_seconds(cast_microseconds(column, zone), rounds_to_nearest)


def cast_microseconds(column: pa.Array, zone: str | None = "UTC") -> NDArray[np.int64]:
    """Like `cast_instants`, but return Unix microseconds."""
    if not pa.types.is_timestamp(column.type):
        # A failing cast formats an error for every cell, so try one cell first.
        for part in (column[:1], column):
            column = part.cast(pa.string()).cast(pa.timestamp("us", zone))
    ticks = np.asarray(column.cast(pa.int64()).fill_null(NO_TIMESTAMP))
    tick_rate = _UNITS_PER_SECOND[column.type.unit]
    if factor := MICROSECONDS_PER_SECOND // tick_rate:
        max_ticks = _MAX_MICROSECONDS // factor
        microseconds = ticks.clip(-max_ticks, max_ticks) * factor
    else:
        microseconds = ticks // (tick_rate // MICROSECONDS_PER_SECOND)
    return np.where(ticks == NO_TIMESTAMP, ticks, microseconds)


def _convert_to_seconds(
    microseconds: NDArray[np.int64], rounds_to_nearest: bool = False
) -> NDArray[np.int64]:
    offset_us = MICROSECONDS_PER_SECOND // 2 if rounds_to_nearest else 0
    seconds = (microseconds + offset_us) // MICROSECONDS_PER_SECOND
    return np.where(microseconds == NO_TIMESTAMP, microseconds, seconds)


def parse_instants(table: TableFile, column: pa.Array) -> NDArray[np.int64]:
    """Return Unix seconds, or NO_TIMESTAMP. A Parquet timestamp without a zone is in UTC."""
    return _convert_to_seconds(_parse_microseconds(table, column))


def _parse_microseconds(table: TableFile, column: pa.Array) -> NDArray[np.int64]:
    microseconds, is_invalid = parse_valid_microseconds(column)
    _refuse_invalid_cells(table, column, is_invalid, TIMESTAMP_PROBLEM)
    return microseconds


def parse_valid_microseconds(column: pa.Array) -> tuple[NDArray[np.int64], NDArray[np.bool_]]:
    """Return Unix microseconds or NO_TIMESTAMP, and the mask of the invalid cells."""
    with suppress(pa.ArrowInvalid):
        return cast_microseconds(column), np.zeros(len(column), np.bool_)
    texts, indexes = encode_text(column)
    distinct = np.array(
        [
            round(instant.timestamp() * MICROSECONDS_PER_SECOND) if instant else NO_TIMESTAMP
            for instant in map(parse_instant, texts)
        ],
        np.int64,
    )
    is_invalid = (distinct == NO_TIMESTAMP) & np.array(list(map(bool, texts)), np.bool_)
    return distinct[indexes], is_invalid[indexes]


def parse_readings(
    table: TableFile, timestamp_column: pa.Array, load_column: pa.Array
) -> tuple[NDArray[np.int64], NDArray[np.float64]]:
    """Return Unix microseconds and loads. A blank row has NO_TIMESTAMP and a NaN load."""
    timestamps = _parse_microseconds(table, timestamp_column)
    loads = parse_numbers(table, load_column)
    check_present(table, timestamps == NO_TIMESTAMP, loads, "timestamp")
    return timestamps, loads


def check_present(
    table: TableFile, is_empty: NDArray[np.bool_], loads: NDArray[np.float64], name: str
) -> None:
    """Refuse a load whose cell `name` is empty."""
    orphans = loads[is_empty & ~np.isnan(loads)]
    if len(orphans):
        raise table.build_value_error(str(orphans[0]), f"is a load in a row without a {name}")
