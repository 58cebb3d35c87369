"""The live accuracy of clusters, as the fleet's health carries it: one row of means per cluster.

Every device forwards all rows in each report, so they are packed into 10 bytes each. Errors are in
units of a device's mean absolute load on the scored day, and hold no value in kW.
"""

from collections.abc import Iterable
from itertools import starmap
from struct import Struct
from typing import NamedTuple

from meshfl.protocol.wire import MAX_CLUSTER_COUNT

# A mean of fewer devices would describe them individually.
MIN_PUBLISHED_DEVICE_COUNT = 3
MAX_ERROR = 4.0

_ROW = Struct("<BBeeee")
_MAX_DEVICE_COUNT = 255
MAX_ACCURACY_BYTES = MAX_CLUSTER_COUNT * _ROW.size


class Score(NamedTuple):
    # The mean absolute errors of the served median, and of repeating the origin's reading.
    served_error: float
    persistence_error: float
    # The mean of the served expected load minus the reading.
    bias: float
    # The share of the readings between the 10% and 90% quantiles.
    coverage: float


class AccuracyRow(NamedTuple):
    cluster_index: int
    device_count: int
    score: Score


def encode_rows(rows: Iterable[AccuracyRow]) -> bytes:
    return b"".join(
        _ROW.pack(index, min(count, _MAX_DEVICE_COUNT), *score) for index, count, score in rows
    )


def decode_rows(data: bytes) -> list[AccuracyRow]:
    """Omit invalid rows. No protocol decision reads them, so they need not fail their message."""
    fields = _ROW.iter_unpack(b"" if len(data) % _ROW.size else data)
    return [
        AccuracyRow(index, count, Score(*means))
        for index, count, *means in fields
        if index < MAX_CLUSTER_COUNT and count and all(abs(mean) <= MAX_ERROR for mean in means)
    ]


def merge_accuracy(parts: Iterable[bytes]) -> bytes:
    """`parts` describe disjoint sets of devices."""
    encoded = list(filter(None, parts))
    if len(encoded) < 2:
        return b"".join(encoded)
    groups: dict[int, list[AccuracyRow]] = {}
    for part in encoded:
        for row in decode_rows(part):
            groups.setdefault(row.cluster_index, []).append(row)
    return encode_rows(starmap(_average_rows, sorted(groups.items())))


def drop_small_rows(data: bytes) -> bytes:
    rows = decode_rows(data)
    return encode_rows(row for row in rows if row.device_count >= MIN_PUBLISHED_DEVICE_COUNT)


def _average_rows(cluster_index: int, rows: list[AccuracyRow]) -> AccuracyRow:
    count = sum(row.device_count for row in rows)
    columns = zip(*([row.device_count * mean for mean in row.score] for row in rows), strict=True)
    return AccuracyRow(cluster_index, count, Score(*(sum(column) / count for column in columns)))
