"""Carries an epoch over the wire, without the parts that the receiver already has.

For example, epoch 41 usually has the roster and the partition of epoch 40. Its bundle for a device
at epoch 40 then holds only the difference between the two records.
"""

from functools import lru_cache

from msgspec import Struct

from meshfl.protocol.caches import ROUND_CACHES
from meshfl.protocol.deltas import compress_delta, expand_delta
from meshfl.protocol.levels import UnsupportedLevelError
from meshfl.protocol.member_table import (
    compress_table,
    expand_table,
)
from meshfl.protocol.records import Epoch, decode_epoch

# A cluster takes about 130 bytes of a record, and a listed device up to 2.
MAX_RECORD_BYTES = 1 << 22
# A bitmap of all device indexes takes 1 MiB, and each replaced node about 16 bytes.
MAX_ROSTER_BYTES = 1 << 24


class Bundle(Struct, frozen=True, array_like=True):
    """An encoded EpochRecord with its large parts. A part that the receiver has is None."""

    record: bytes
    roster: bytes | None
    partition: bytes | None
    # `record`, `roster` and `member_table` are encoded relative to those of an ancestor.
    is_delta: bool = False
    # From compress_table.
    member_table: bytes | None = None


def build_bundle(
    epoch: Epoch, head_number: int = -1, roster_hash: bytes = b"", partition_hash: bytes = b""
) -> Bundle:
    """Return the bundle for a receiver whose head has this number and these parts."""
    has_table = head_number >= epoch.record.table_epoch
    return Bundle(
        epoch.encoded_record,
        None if roster_hash == epoch.record.roster_hash else epoch.encoded_roster,
        None if partition_hash == epoch.record.partition_hash else epoch.partition,
        member_table=None if has_table else compress_table(epoch.member_table, b""),
    )


def _build_dictionary(parent: Epoch) -> bytes:
    """Return what a record repeats of `parent`: its unchanged fields, and the hashes of links."""
    version_hashes = (entry.head.record_hash for entry in parent.record.clusters)
    return b"".join((*version_hashes, parent.hash, parent.encoded_record))


@ROUND_CACHES.cache_results(64)
def build_delta_bundle(epoch: Epoch, parent: Epoch) -> Bundle:
    """Return the bundle for a receiver whose head is `parent`, which may be any ancestor."""
    bundle = build_bundle(
        epoch, epoch.number, parent.record.roster_hash, parent.record.partition_hash
    )
    record = compress_delta(bundle.record, _build_dictionary(parent))
    roster = bundle.roster and compress_delta(bundle.roster, parent.encoded_roster)
    is_changed = epoch.record.table_hash != parent.record.table_hash
    table = compress_table(epoch.member_table, parent.member_table) if is_changed else None
    return Bundle(record, roster, bundle.partition, is_delta=True, member_table=table)


def build_patch_bundle(
    epoch: Epoch, base_table: bytes, roster_hash: bytes, partition_hash: bytes
) -> Bundle:
    """Return the bundle for a receiver with these parts, and with `base_table` or a later table.

    It holds each label that differs from `base_table`. So it fails to open only if the receiver has
    a label that has since returned to its value in `base_table`.
    """
    bundle = build_bundle(epoch, epoch.number, roster_hash, partition_hash)
    # A delta against an empty base expands with any base.
    record, roster = compress_delta(bundle.record, b""), bundle.roster
    table = compress_table(epoch.member_table, base_table)
    return Bundle(record, roster and compress_delta(roster, b""), bundle.partition, True, table)


@lru_cache(maxsize=64)
def open_bundle(bundle: Bundle, base: Epoch) -> Epoch | None:
    """Return the result of decode_bundle, or None for a level that this release lacks."""
    try:
        return decode_bundle(bundle, base)
    except UnsupportedLevelError:
        return None


def decode_bundle(bundle: Bundle, base: Epoch) -> Epoch | None:
    """Decode `bundle`, taking omitted parts from `base`. Return None if those do not match."""
    encoded_record, roster = bundle.record, bundle.roster
    table = base.member_table
    try:
        if bundle.is_delta:
            encoded_record = expand_delta(encoded_record, _build_dictionary(base), MAX_RECORD_BYTES)
            roster = roster and expand_delta(roster, base.encoded_roster, MAX_ROSTER_BYTES)
        if bundle.member_table is not None:
            table = expand_table(bundle.member_table, table if bundle.is_delta else b"")
    except ValueError:
        return None
    return decode_epoch(
        encoded_record,
        base.encoded_roster if roster is None else roster,
        base.partition if bundle.partition is None else bundle.partition,
        table,
    )
