"""Tells a device without a label in the member table which of its choices a partition counts.

A partition's identifier is the same in the request that the devices answer and in every epoch that
holds the partition, also after its clusters are renamed. No other request has it.
"""

from functools import lru_cache

from msgspec import msgpack
from msgspec.structs import astuple, replace
from pyroaring import AbstractBitMap

from meshfl.clustering.partition import decode_record
from meshfl.protocol.records import compute_hash, decode_indexes, encode_indexes

PARTITION_ID_BYTES = 8
# Bounds the size of a partition. A device that misses more partitions in a row joins again.
MAX_CARRIED_PARTITION_COUNT = 4


def set_partition_nonce(partition: bytes, nonce: int, epoch: int | None = None) -> bytes:
    """`epoch` is the head on which the partition was planned."""
    return msgpack.encode(replace(decode_record(partition), nonce=nonce, estimate_epoch=epoch))


@lru_cache(maxsize=16)
def compute_partition_id(partition: bytes) -> bytes:
    if not partition:
        return b""
    record = replace(decode_record(partition), prefix="", carried=())
    # Stored partitions name earlier ones by identifier, so a field added since 0.4 must not count.
    fields = astuple(record)[: record.__struct_fields__.index("estimate_epoch")]
    return compute_hash(msgpack.encode(fields))[:PARTITION_ID_BYTES]


def add_carried_devices(partition: bytes, previous: bytes, devices: AbstractBitMap) -> bytes:
    """Return `partition`, in which `devices` keep the cluster that they have in `previous`."""
    if not devices:
        return partition
    carried = [(compute_partition_id(previous), encode_indexes(devices))]
    for partition_id, earlier in _decode_carried(previous)[: MAX_CARRIED_PARTITION_COUNT - 1]:
        if remaining := devices & earlier:
            carried.append((partition_id, encode_indexes(remaining)))
    return msgpack.encode(replace(decode_record(partition), carried=tuple(carried)))


def list_carried_partitions(partition: bytes, index: int) -> list[bytes]:
    """Return the identifiers of the earlier partitions whose cluster device `index` keeps."""
    return [key for key, devices in _decode_carried(partition) if index in devices]


@lru_cache(maxsize=16)
def _decode_carried(partition: bytes) -> list[tuple[bytes, AbstractBitMap]]:
    return [(key, decode_indexes(devices)) for key, devices in decode_record(partition).carried]
