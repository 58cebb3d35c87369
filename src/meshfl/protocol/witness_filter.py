"""A Bloom filter of device identifiers, held in an integer so that filters merge with `|`."""

from meshfl.protocol.records import compute_hash

# The false positive rate is 0.1% with 50 witnesses and 9% with 200. A false positive
# costs one request along the tree.
FILTER_BYTES = 128
HASH_COUNT = 4


def build_filter(device_id: str) -> int:
    digest, bits = compute_hash(device_id.encode()), 0
    for start in range(0, 2 * HASH_COUNT, 2):
        bits |= 1 << int.from_bytes(digest[start : start + 2]) % (8 * FILTER_BYTES)
    return bits


def may_contain(witness_filter: int, device_id: str) -> bool:
    return witness_filter != 0 and not build_filter(device_id) & ~witness_filter
