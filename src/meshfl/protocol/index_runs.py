"""A compact encoding of a set of integers: the lengths of its gaps and of its runs, in turn.

It starts with RUNS_PREFIX, which starts no roaring bitmap. The next byte holds the orders of two
exponential Golomb codes, for the gaps and for the runs. The codes follow, padded with zero bits.
"""

from itertools import cycle, pairwise

from pyroaring import BitMap

RUNS_PREFIX = b"\0"
_ORDER_COUNT = 16
_MAX_CODE_BITS = 64


def encode_runs(values: BitMap) -> bytes:
    """`values` must not be empty."""
    # Counting from -1 makes the first gap positive, like all others.
    lengths = [stop - start - 1 for start, stop in pairwise((-1, *(values ^ values.shift(1))))]
    orders = _choose_order(lengths[::2]), _choose_order(lengths[1::2])
    codes = []
    for length, order in zip(lengths, cycle(orders)):
        digits = f"{length + (1 << order):b}"
        codes.append(digits.zfill(2 * len(digits) - order - 1))
    bits = "".join(codes)
    bits += "0" * (-len(bits) % 8)
    header = RUNS_PREFIX + (orders[0] * _ORDER_COUNT + orders[1]).to_bytes()
    return header + int(bits, 2).to_bytes(len(bits) // 8)


def decode_runs(encoded: bytes, limit: int) -> BitMap:
    """Raise ValueError if `encoded` is malformed, or has a value of `limit` or more."""
    if len(encoded) <= 2:
        raise ValueError("it has no run")
    # The leading 1 keeps the leading zeros.
    bits = f"{int.from_bytes(bytes([1]) + encoded[2:]):b}"
    orders, bounds, position = cycle(divmod(encoded[1], _ORDER_COUNT)), [-1], 1
    while (start := bits.find("1", position)) >= 0:
        order = next(orders)
        stop = 2 * start - position + order + 1
        if stop > len(bits) or stop - position > _MAX_CODE_BITS:
            raise ValueError(f"the code at bit {position} is truncated or too long")
        bounds.append(bounds[-1] + int(bits[start:stop], 2) - (1 << order) + 1)
        if bounds[-1] > limit:
            raise ValueError(f"a value exceeds {limit - 1}")
        position = stop
    values = BitMap()
    for start, stop in zip(bounds[1::2], bounds[2::2], strict=True):
        values.add_range(start, stop)
    return values


def _choose_order(lengths: list[int]) -> int:
    median = sorted(lengths)[len(lengths) // 2]
    return min((3 * (median + 1) // 4).bit_length(), _ORDER_COUNT - 1)
