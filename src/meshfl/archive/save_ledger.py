"""Tracks which committed versions on a node's disk are not known to be saved.

Invariant: a node reports a version as saved only after each of its holders has fsynced it under its
cluster and version, so that any one of their disks is enough. For example, epoch 41 names a, b and
c. Each acknowledges its write, the root announces the result (`save_relay`), and the nodes list the
version. A node that misses this learns it from the next record, whose collect wave repeats the
acknowledgments. If c stops before the commit, the records list that round in `unsaved_rounds`.

Protocol level 1 has no acknowledgments, and counts a version as saved at its commit.
"""

from collections.abc import Container, Iterable, Mapping, Sequence
from functools import lru_cache
from itertools import islice

from msgspec import msgpack
from pyroaring import AbstractBitMap, FrozenBitMap

from meshfl.archive.wire.reports import SaveAck
from meshfl.archive.wire.round_coverage import decode_rounds
from meshfl.protocol.records import HOLDER_COUNT, NO_EPOCH, Epoch, Version
from meshfl.protocol.store import Store

UNSAVED_KEY = b"host/unsaved"
ACKNOWLEDGMENT_LEVEL = 2
# Only a chain's newest unsaved rounds are acknowledged, since the others' holders may be dead.
MAX_ACKNOWLEDGED_COUNT = 4
# A node also reports this many rounds of a chain that it knows to be saved, each for one record.
MAX_SAVED_COUNT = 32
# The pending_mask of a node that has none of the holders. A record names at most 5.
_NO_ACKNOWLEDGMENT = 0x7F
# That of a round whose state a corruption has lost, until the node has read its holders again.
_LOST_MASK = 0xFF
_NO_ROUNDS = FrozenBitMap()

# By cluster identifier and round, the SaveAck.pending_mask after the node's own write.
PendingMasks = dict[str, dict[int, int]]


def read_pending_masks(store: Store) -> PendingMasks:
    """Return the versions in `store` that are not known to be saved."""
    return msgpack.decode(store.read_value(UNSAVED_KEY) or b"\x80", type=PendingMasks)


def rebuild_pending_masks(versions: Iterable[Version], epoch: Epoch) -> PendingMasks:
    """Return a replacement for a lost ledger, in which only `epoch` shows a round as saved."""
    pending_masks: PendingMasks = {}
    for version in versions:
        if not _is_saved_in_epoch(epoch, version.cluster_id, version.round):
            pending_masks.setdefault(version.cluster_id, {})[version.round] = _LOST_MASK
    return pending_masks


def _is_saved_in_epoch(epoch: Epoch, cluster_id: str, round_number: int) -> bool:
    is_committed = round_number <= epoch.last_rounds.get(cluster_id, 0)
    return is_committed and round_number not in list_unsaved_rounds(epoch).get(cluster_id, ())


def is_saved(version: Version, pending_masks: PendingMasks) -> bool:
    return version.round not in pending_masks.get(version.cluster_id, ())


@lru_cache(maxsize=16)
def list_unsaved_rounds(epoch: Epoch) -> Mapping[str, AbstractBitMap]:
    """Return, by cluster, the rounds that `epoch` does not show as saved, with its new versions."""
    chains = (chain for chain in epoch.record.chains if chain.unsaved_rounds)
    unsaved = {chain.cluster_id: decode_rounds(chain.unsaved_rounds) for chain in chains}
    for head in list_new_heads(epoch) if epoch.record.level >= ACKNOWLEDGMENT_LEVEL else ():
        rounds = unsaved.get(head.cluster_id, _NO_ROUNDS)
        unsaved[head.cluster_id] = rounds | FrozenBitMap([head.round])
    return unsaved


def list_new_heads(epoch: Epoch) -> list[Version]:
    """Return the versions that `epoch` commits, if it names their holders."""
    heads = (entry.head for entry in epoch.record.clusters)
    new_heads = (head for head in heads if head.round and head.version == epoch.number)
    return [head for head in new_heads if head not in epoch.heads_without_holders]


def merge_acks(acks: Iterable[SaveAck]) -> tuple[SaveAck, ...]:
    merged: dict[tuple[str, int], SaveAck] = {}
    for ack in acks:
        known = merged.setdefault((ack.cluster_id, ack.round), ack)
        if (mask := known.pending_mask & ack.pending_mask) != known.pending_mask:
            merged[ack.cluster_id, ack.round] = SaveAck(ack.cluster_id, ack.round, mask)
    return tuple(merged.values())


class SaveLedger:
    def __init__(
        self, store: Store, unwritten_rows: dict[bytes, bytes | None], device_ids: Container[str]
    ) -> None:
        """Each change adds its row to `unwritten_rows`. `device_ids` are those of the node."""
        self._unwritten_rows = unwritten_rows
        self._device_ids = device_ids
        self.pending_masks = read_pending_masks(store)
        self._epoch = NO_EPOCH
        # By cluster, the newest announced round, which the node may store only later.
        self._announced_rounds: dict[str, int] = {}

    def add_epoch(self, epoch: Epoch) -> None:
        """Call before adding the versions of the committed `epoch`."""
        if epoch.number <= self._epoch.number:
            return
        self._epoch = epoch
        self._remove_rounds(
            (cluster_id, round_number)
            for cluster_id, masks in self.pending_masks.items()
            for round_number in masks
            if _is_saved_in_epoch(epoch, cluster_id, round_number)
        )

    def take_lost_rounds(self) -> list[tuple[str, int]]:
        """Return the unsaved rounds that lack their masks. Pass each to `add_unsaved_version`."""
        rounds = [
            (cluster_id, round_number)
            for cluster_id, masks in self.pending_masks.items()
            for round_number, mask in masks.items()
            if mask == _LOST_MASK
            and round_number in list_unsaved_rounds(self._epoch).get(cluster_id, ())
        ]
        self._remove_rounds(rounds)
        return rounds

    def add_version(self, version: Version, holders: Sequence[str]) -> None:
        cluster_id = version.cluster_id
        if self._announced_rounds.get(cluster_id) == version.round:
            return
        if version.round not in list_unsaved_rounds(self._epoch).get(cluster_id, _NO_ROUNDS):
            return
        self.add_unsaved_version(version, holders)

    def add_unsaved_version(self, version: Version, holders: Sequence[str]) -> None:
        """Keep `version` unlisted until an announcement or an epoch shows it as saved."""
        bits = [1 << i for i, holder in enumerate(holders) if holder not in self._device_ids]
        # A candidate that the next version has decided does not know the other holders.
        is_holder = len(bits) < len(holders) >= HOLDER_COUNT
        if mask := sum(bits) if is_holder else _NO_ACKNOWLEDGMENT:
            self.pending_masks.setdefault(version.cluster_id, {})[version.round] = mask
            self._write_row()

    def add_announcement(self, acks: Iterable[SaveAck]) -> bool:
        """Take the versions that all holders have acknowledged. Return whether a write is due."""
        rounds = {ack.cluster_id: ack.round for ack in acks if not ack.pending_mask}
        self._announced_rounds |= rounds
        return self._remove_rounds(rounds.items())

    def list_acks(self, epoch: Epoch, held: Mapping[str, AbstractBitMap]) -> list[SaveAck]:
        """Return what the node knows of the `held` rounds that `epoch` does not show as saved."""
        acks = []
        for cluster_id, rounds in list_unsaved_rounds(epoch).items():
            masks = self.pending_masks.get(cluster_id, {})
            held_rounds = held.get(cluster_id, _NO_ROUNDS)
            saved_rounds = (rounds & held_rounds) - FrozenBitMap(masks)
            newest_rounds = rounds.to_array()[-MAX_ACKNOWLEDGED_COUNT:]
            for round_number in sorted({*newest_rounds, *islice(saved_rounds, MAX_SAVED_COUNT)}):
                mask = masks.get(round_number, 0)
                if round_number in held_rounds and mask < _NO_ACKNOWLEDGMENT:
                    acks.append(SaveAck(cluster_id, round_number, mask))
        return acks

    def _remove_rounds(self, rounds: Iterable[tuple[str, int]]) -> bool:
        removed = [(c, number) for c, number in rounds if number in self.pending_masks.get(c, ())]
        for cluster_id, round_number in removed:
            del self.pending_masks[cluster_id][round_number]
            if not self.pending_masks[cluster_id]:
                del self.pending_masks[cluster_id]
        if removed:
            self._write_row()
        return bool(removed)

    def _write_row(self) -> None:
        self._unwritten_rows[UNSAVED_KEY] = msgpack.encode(self.pending_masks)
