import numpy as np
import pytest
from msgspec import msgpack

from meshfl.protocol.member_table import (
    SELF_ASSIGNED,
    UNCOUNTED,
    UNKNOWN,
    compress_table,
    expand_table,
)

DEVICE_COUNT = 400_000
UNFILLED = bytes([UNKNOWN]) * DEVICE_COUNT


def draw_table(seed, length=DEVICE_COUNT):
    return np.random.default_rng(seed).integers(5, size=length, dtype=np.uint8).tobytes()


FILLED = draw_table(0)
HALF_FILLED = FILLED[:200_000] + UNFILLED[200_000:]
NEXT_COUNT = 200_000 + 1024


@pytest.mark.parametrize(
    ("table", "base", "max_bytes"),
    [
        pytest.param(UNFILLED, b"", 20, id="first"),
        pytest.param(FILLED[:NEXT_COUNT] + UNFILLED[NEXT_COUNT:], HALF_FILLED, 400, id="reports"),
        pytest.param(bytes([UNCOUNTED]) + FILLED[1:] + bytes([2]), FILLED, 30, id="replacement"),
        pytest.param(bytes([SELF_ASSIGNED]) * DEVICE_COUNT, b"", 500, id="bootstrap"),
        pytest.param(FILLED, b"", 130_000, id="whole"),
        pytest.param(FILLED, draw_table(1), 130_000, id="unrelated_base"),
        pytest.param(b"", FILLED, 20, id="empty"),
    ],
)
def test_the_size_of_a_table_follows_its_changes(table, base, max_bytes):
    compressed = compress_table(table, base)
    assert len(compressed) <= max_bytes
    assert expand_table(compressed, base) == table


def test_a_malformed_table_is_rejected():
    compressed = compress_table(draw_table(0, 100), b"")
    length, runs, deflated = msgpack.decode(compressed)
    malformed_fields = [
        (-1, runs, deflated),
        (1 << 40, runs, deflated),
        (length - 1, runs, deflated),
        (length, b"", deflated),
        (length, runs, deflated[:-9]),
        (length, runs, b"\xff"),
    ]
    for malformed in (b"", compressed[:-1], *map(msgpack.encode, malformed_fields)):
        with pytest.raises(ValueError, match=r"member table|exceeds"):
            expand_table(malformed, b"")
