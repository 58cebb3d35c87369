"""Reads arbitrary bytes as numbers, in every encoding that the audit searches."""

import re
from collections import defaultdict
from collections.abc import Iterator
from typing import Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

# For each name, the NumPy type and the possible distances in bytes between consecutive values.
# MessagePack puts a type byte before each float; a table of readings alternates with timestamps;
# a compact update omits the lowest byte of each float32.
BINARY_ENCODINGS = {
    "float64": ("<f8", (8, 16)),
    "float32": ("<f4", (4, 8, 12, 3)),
    "float16": ("<f2", (2,)),
    "big-endian float64": (">f8", (8, 9)),
    "big-endian float32": (">f4", (4, 5)),
    "int32 or int64": ("<i4", (4, 8)),
    "int16": ("<i2", (2,)),
    "uint16": ("<u2", (2,)),
    "int8": ("i1", (1,)),
    "uint8": ("u1", (1,)),
}
# Only numbers with a fraction, which leaves out the timestamps and indexes between readings.
# A pattern that starts with a character class skips other bytes several times faster.
DECIMAL_PATTERN = re.compile(rb"[-0-9](?<!\d\d)\d{0,40}(?<=\d)\.\d{1,40}(?:[eE][-+]?\d{1,3})?")
INTEGER_PATTERN = re.compile(rb"[-0-9]\d{0,18}(?<=\d)")
# Consecutive records of a text or a message hold up to 16 numbers each.
RECORD_STRIDES = tuple(range(1, 17))
SEPARATOR_PATTERN = re.compile(rb"[,;\t|] *| +")
CELL_PATTERN = re.compile(rb'"?(-?\d{1,40}(?:\.\d{1,40})?(?:[eE][-+]?\d{1,3})?)"?')


class NumberView(NamedTuple):
    encoding: str
    # For a binary encoding, the value that starts at each byte offset.
    values: NDArray[Any]
    # The possible distances in `values` between consecutive readings.
    strides: tuple[int, ...]


def decode_views(data: bytes) -> Iterator[NumberView]:
    for encoding, (type_code, strides) in BINARY_ENCODINGS.items():
        dtype = np.dtype(type_code)
        if (count := len(data) - dtype.itemsize + 1) > 0:
            overlapping = np.ndarray(count, dtype, data, strides=(1,))
            native = np.float32 if dtype == np.float16 else dtype.newbyteorder("=")
            yield NumberView(encoding, overlapping.astype(native), strides)
    for encoding, pattern in (("text", DECIMAL_PATTERN), ("integer text", INTEGER_PATTERN)):
        values = np.fromiter(map(float, pattern.findall(data)), float)
        yield NumberView(encoding, values, RECORD_STRIDES)
    yield decode_columns(data)


def decode_columns(data: bytes) -> NumberView:
    """Return a table's numbers by column, whatever its width and its other cells are."""
    columns: dict[int, list[float]] = defaultdict(list)
    for line in data.splitlines():
        for index, cell in enumerate(SEPARATOR_PATTERN.split(line.lstrip(b" "))):
            if match := CELL_PATTERN.fullmatch(cell):
                columns[index].append(float(match[1]))
    values = [value for column in columns.values() for value in column]
    return NumberView("table column", np.array(values, float), (1,))


def decode_message_scalars(payloads: list[bytes]) -> NumberView:
    """Return the numeric fields of MessagePack messages, whose integers vary in length."""
    scalars: list[float] = []
    for payload in payloads:
        try:
            append_scalars([msgspec.msgpack.decode(payload)], scalars)
        except (msgspec.DecodeError, UnicodeDecodeError):
            continue  # A truncated message is still searched as bytes.
    return NumberView("MessagePack numbers", np.array(scalars, float), RECORD_STRIDES)


def append_scalars(items: Any, scalars: list[float]) -> None:
    for item in items:
        if isinstance(item, int | float):
            scalars.append(item)
        elif isinstance(item, list):
            append_scalars(item, scalars)
        elif isinstance(item, dict):
            append_scalars(item.values(), scalars)
