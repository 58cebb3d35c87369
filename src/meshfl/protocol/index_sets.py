"""Encodes sets of device indexes, and the roster with its incarnations and named boots."""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from functools import lru_cache

from msgspec import msgpack
from pyroaring import BitMap, FrozenBitMap

from meshfl.protocol.boots import BootKey, NamedBoot, NamedBoots
from meshfl.protocol.index_runs import RUNS_PREFIX, decode_runs, encode_runs
from meshfl.protocol.settings import MAX_DEVICE_COUNT

_SUFFIX_DECODER = msgpack.Decoder(
    dict[int, bytes] | tuple[dict[int, bytes], dict[BootKey, NamedBoot]]
)


def encode_indexes(indexes: Iterable[int]) -> bytes:
    bitmap = BitMap(indexes)
    return encode_runs(bitmap) if bitmap else b""


@lru_cache(maxsize=256)
def decode_indexes(encoded: bytes) -> FrozenBitMap:
    """Also take a roaring bitmap, which stream links carry and release 0.2 stored."""
    if encoded.startswith(RUNS_PREFIX):
        return FrozenBitMap(decode_runs(encoded, MAX_DEVICE_COUNT))
    return FrozenBitMap.deserialize(encoded) if encoded else FrozenBitMap()


def encode_roster(
    roster: Iterable[int], incarnations: Mapping[int, int], boots: NamedBoots
) -> bytes:
    """Return a roaring bitmap, followed by the device indexes of each incarnation, if any.

    With `boots`, a pair of those indexes and the boots follows instead.
    """
    bitmap = BitMap(roster)
    bitmap.run_optimize()
    groups = defaultdict(list)
    for index, incarnation in incarnations.items():
        groups[incarnation].append(index)
    encoded_groups = {key: encode_indexes(groups[key]) for key in sorted(groups)}
    if boots:
        return bitmap.serialize() + msgpack.encode((encoded_groups, dict(sorted(boots.items()))))
    return bitmap.serialize() + (msgpack.encode(encoded_groups) if groups else b"")


@lru_cache(maxsize=4)
def decode_roster(encoded: bytes) -> tuple[FrozenBitMap, Mapping[int, int], NamedBoots]:
    roster = FrozenBitMap.deserialize(encoded)
    suffix = encoded[len(roster.serialize()) :]
    decoded = _SUFFIX_DECODER.decode(suffix) if suffix else {}
    groups, boots = decoded if isinstance(decoded, tuple) else (decoded, {})
    return roster, {index: key for key in groups for index in decode_indexes(groups[key])}, boots
