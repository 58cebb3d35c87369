"""Remembers the chain of a repaired store's versions, until its node has rejoined one.

A repair keeps the versions and drops the device states, which alone tell their chain. For example,
a node has committed epochs 1 to 9, and the others have forked the chain after epoch 5. It rejoins
them as empty, and then deletes its versions 6 to 9. The corrupt original still has those.
"""

from collections.abc import Mapping
from dataclasses import replace

from msgspec import Struct, msgpack

from meshfl.archive import layout
from meshfl.archive.save_ledger import UNSAVED_KEY, rebuild_pending_masks
from meshfl.consensus.forks import is_conflicting
from meshfl.protocol.records import (
    NO_EPOCH,
    Epoch,
    EpochRecord,
    compute_hash,
    decode_epoch_record,
)
from meshfl.protocol.store import Store

SALVAGED_HEAD_KEY = b"host/salvaged"


class SalvagedHead(Struct, frozen=True, array_like=True):
    encoded_record: bytes
    # The last common ancestor with another chain that the node knew of.
    max_valid_version: int | None = None

    def decode_epoch(self) -> Epoch:
        """Return the epoch without its parts."""
        record = decode_epoch_record(self.encoded_record)
        epoch_hash, branch_id = compute_hash(self.encoded_record), record.lineage.get_branch_id()
        rounds = {e.head.cluster_id: e.head.round for e in record.clusters if e.head.round}
        return replace(
            NO_EPOCH,
            number=record.number,
            hash=epoch_hash,
            record=record,
            branch_id=branch_id,
            last_rounds=dict(record.final_rounds) | rounds,
        )

    def find_fork_number(self, epoch: Epoch) -> int | None:
        """Return the number of the last common ancestor, if `epoch` is on another chain."""
        own = self.decode_epoch()
        if not is_conflicting(own, epoch):
            return None
        return own.record.lineage.find_common_number(epoch.record.lineage)


def build_salvaged_rows(rows: Mapping[bytes, bytes]) -> dict[bytes, bytes]:
    """Return the row that names the newest head among the intact `rows` of a corrupt store."""
    heads = []
    for encoded_head, encoded_rival in layout.list_intact_heads(rows):
        record, max_valid_version = decode_epoch_record(encoded_head), None
        if encoded_rival is not None:
            rival_lineage = decode_epoch_record(encoded_rival).lineage
            max_valid_version = record.lineage.find_common_number(rival_lineage)
        heads.append((record.number, SalvagedHead(encoded_head, max_valid_version)))
    number, head = max(reversed(heads), key=lambda pair: pair[0], default=(0, None))
    if number > 0:
        return {SALVAGED_HEAD_KEY: msgpack.encode(head)}
    return {SALVAGED_HEAD_KEY: rows[SALVAGED_HEAD_KEY]} if SALVAGED_HEAD_KEY in rows else {}


def build_ledger_rows(rows: Mapping[bytes, bytes], *, may_be_outdated: bool) -> dict[bytes, bytes]:
    """Return a row for the save ledger, unless the intact `rows` of a corrupt store have it.

    With `may_be_outdated`, that row may lack a version of the same commit.
    """
    if UNSAVED_KEY in rows and not may_be_outdated:
        return {}
    encoded = build_salvaged_rows(rows).get(SALVAGED_HEAD_KEY)
    epoch = msgpack.decode(encoded, type=SalvagedHead).decode_epoch() if encoded else NO_EPOCH
    pending_masks = rebuild_pending_masks(layout.list_intact_versions(rows), epoch)
    return {UNSAVED_KEY: msgpack.encode(pending_masks)} if pending_masks else {}


def read_salvaged_head(store: Store) -> SalvagedHead | None:
    encoded = store.read_value(SALVAGED_HEAD_KEY)
    return None if encoded is None else msgpack.decode(encoded, type=SalvagedHead)


def read_newest_head(store: Store) -> Epoch:
    """Return the newest head of an intact state or of a repair, without parts; else NO_EPOCH."""
    prefixes = layout.STATE_PREFIX, layout.PART_PREFIX
    rows = {key: value for prefix in prefixes for key, value in store.scan_prefix(prefix)}
    encoded_records = [encoded_head for encoded_head, _ in layout.list_intact_heads(rows)]
    if salvaged_head := read_salvaged_head(store):
        encoded_records.append(salvaged_head.encoded_record)
    heads = (SalvagedHead(encoded).decode_epoch() for encoded in encoded_records)
    return max(heads, key=lambda head: head.number, default=NO_EPOCH)


def read_newest_record(store: Store) -> EpochRecord:
    return read_newest_head(store).record
