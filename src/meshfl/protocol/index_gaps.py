"""An encoding of a scattered set of integers: the Rice code of each gap.

For a random set it is within 2% of the entropy: 5,000 of 400,000 indexes take 4.9 kB. The first
byte is GAPS_PREFIX, and the second the Rice parameter. A set with long runs or distant groups is
shorter in meshfl.protocol.index_runs, so `encode_set` returns the shorter of the two.
"""

from collections.abc import Iterable
from functools import lru_cache
from itertools import pairwise

from pyroaring import BitMap, FrozenBitMap

from meshfl.errors import ProtocolError
from meshfl.protocol.index_runs import decode_runs, encode_runs
from meshfl.protocol.settings import MAX_DEVICE_COUNT

GAPS_PREFIX = b"\1"


def encode_set(values: Iterable[int]) -> bytes:
    bitmap = BitMap(values)
    return min(encode_runs(bitmap), _encode_gaps(bitmap), key=len) if bitmap else b""


@lru_cache(maxsize=8)
def decode_set(encoded: bytes, limit: int = MAX_DEVICE_COUNT) -> FrozenBitMap:
    """Raise ProtocolError if `encoded` is malformed, or has a value of `limit` or more."""
    decode = _decode_gaps if encoded.startswith(GAPS_PREFIX) else decode_runs
    try:
        return FrozenBitMap(decode(encoded, limit) if encoded else ())
    except ValueError as error:
        raise ProtocolError(f"a set of indexes is malformed: {error}") from None


def _encode_gaps(values: BitMap) -> bytes:
    gaps = [stop - start - 1 for start, stop in pairwise((-1, *values))]
    widths = range(values.max().bit_length() + 1)
    width = min(widths, key=lambda width: width * len(gaps) + sum(gap >> width for gap in gaps))
    marker = 1 << width
    bits = "".join(f"{'0' * (gap >> width)}{marker | gap % marker:b}" for gap in gaps)
    bits += "0" * (-len(bits) % 8)
    return GAPS_PREFIX + width.to_bytes() + int(bits, 2).to_bytes(len(bits) // 8)


def _decode_gaps(encoded: bytes, limit: int) -> BitMap:
    # GAPS_PREFIX keeps the leading zeros.
    bits, width = f"{int.from_bytes(encoded):b}", int.from_bytes(encoded[1:2])
    values, value, position = BitMap(), -1, 9
    while (start := bits.find("1", position)) >= 0:
        stop = start + 1 + width
        value += ((start - position - 1) << width) + int(bits[start:stop], 2) + 1
        if stop > len(bits) or value >= limit:
            raise ValueError(f"the code at bit {position} is truncated, or exceeds {limit - 1}")
        values.add(value)
        position = stop
    return values
