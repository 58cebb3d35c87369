"""A Bloom filter of device identifiers, held in an integer so that filters merge with `|`.

The low half holds the witnesses of recent versions, and the high half all others. The witnesses of
a year saturate a filter, but a device that was down briefly needs only the low half.
"""

from meshfl.protocol.records import compute_hash

# The false positive rate is 0.1% with 50 witnesses and 9% with 200. A false positive
# costs one request along the tree.
HALF_BIT_COUNT = 1024
FILTER_BYTES = 2 * HALF_BIT_COUNT // 8
HASH_COUNT = 4
# Two hours at the default round interval. More epochs cover longer outages, and add witnesses.
RECENT_EPOCH_COUNT = 8
# Rules no device out as a witness of older versions.
ALL_OLDER_WITNESSES = (1 << HALF_BIT_COUNT) - 1 << HALF_BIT_COUNT


def build_filter(device_id: str) -> int:
    digest, bits = compute_hash(device_id.encode()), 0
    for start in range(0, 2 * HASH_COUNT, 2):
        bits |= 1 << int.from_bytes(digest[start : start + 2]) % HALF_BIT_COUNT
    return bits


def compute_first_recent_version(head_epoch: int) -> int:
    return max(0, head_epoch - RECENT_EPOCH_COUNT)


def encode_filter(witness_filter: int) -> bytes:
    return witness_filter.to_bytes((witness_filter.bit_length() + 7) // 8)


def may_contain(witness_filter: int, device_id: str, *, recent_only: bool = False) -> bool:
    if not witness_filter:
        return False
    bits = build_filter(device_id)
    if not bits & ~witness_filter:
        return True
    return not recent_only and not bits & ~(witness_filter >> HALF_BIT_COUNT)


def estimate_false_positive_rate(witness_filter: int, *, recent_only: bool = False) -> float:
    older, recent = divmod(witness_filter, 1 << HALF_BIT_COUNT)
    halves = (recent,) if recent_only else (recent, older)
    return sum((half.bit_count() / HALF_BIT_COUNT) ** HASH_COUNT for half in halves)
