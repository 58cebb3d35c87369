"""Reads a node's versions for its witnesses, and adds new ones to its group commits."""

import heapq
from collections import Counter, deque
from collections.abc import Iterable, Iterator, Mapping
from itertools import chain, islice, repeat

from msgspec import msgpack
from msgspec.structs import replace
from pyroaring import AbstractBitMap, BitMap64, FrozenBitMap

from meshfl.archive import layout
from meshfl.archive.wire.messages import (
    MAX_VERSION,
    ArchivedVersion,
    RestoreReply,
    RestoreRequest,
    VersionQuery,
    WitnessGroup,
)
from meshfl.archive.wire.round_coverage import RoundCoverage, decode_rounds, encode_coverage
from meshfl.archive.wire.witness_digests import PairDigest
from meshfl.archive.witness_index import LOCATIONS_KEY, POLLED_KEY, VersionSummary, WitnessIndex
from meshfl.archive.witnesses import merge_witnesses
from meshfl.protocol.durable import DurableState
from meshfl.protocol.locations import MAX_LOCATION_COUNTS, SAFE_NODE_COUNT, LocationCounts
from meshfl.protocol.records import Version
from meshfl.protocol.store import Store
from meshfl.protocol.wire import MAX_CLUSTER_COUNT, NO_DEVICE

# A request ends with the version number at which it reaches this many groups, of 60 bytes each.
MAX_HELD_GROUP_COUNT = 16
# It also ends at this many versions, which bounds the size of its bitmaps.
MAX_HELD_VERSION_COUNT = 2048
# A successor is added to this many versions at a time, which bounds the delay of other events.
SUCCESSOR_BATCH_SIZE = 256


class WitnessArchive:
    """Implements protocol.archive_messages.Archive."""

    def __init__(self, store: Store) -> None:
        self._store = store
        # Every batch repeats these until one succeeds. The index already counts them.
        self._unwritten_rows: dict[bytes, bytes | None] = {}
        self._rows_in_flight: dict[bytes, bytes | None] = {}
        # The newest rows of witnesses that `extend_batch` has merged. Most batches repeat them.
        self._merged_rows: deque[tuple[bytes, bytes]] = deque(maxlen=2 * MAX_CLUSTER_COUNT)
        self.index = WitnessIndex(store, self._unwritten_rows)
        # The custodian, and the head of the last collect wave that it answered.
        self._custodian_id: str | None = None
        self._custody_epoch = 0
        # By witness, the saves that were announced since the node's start, whether held or not.
        self._announced_counts: Counter[str] = Counter()
        # By cluster and witness, the newest version in those counts.
        self._announced_versions: dict[tuple[str, str], int] = {}
        # The device indexes of the witnesses that the next batch may add.
        self._announced_indexes: dict[str, int] = {}
        # The revocation count at the last poll that finished, and that found enough copies.
        # The revoked devices of the newest finished poll, and of the newest that found two copies.
        self._polled_devices = _decode_polled_devices(store.read_value(POLLED_KEY))
        self._redundant_devices = self._polled_devices
        # `_witness_counts` is a lower bound of what the witnesses of each version span.
        self.fleet_counts = self._voter_counts = self._witness_counts = MAX_LOCATION_COUNTS
        self.location_revision = 0
        if encoded := store.read_value(LOCATIONS_KEY):
            self.fleet_counts, self._voter_counts, self._witness_counts = msgpack.decode(
                encoded, type=list[LocationCounts]
            )

    def is_empty(self) -> bool:
        return not self.index.by_device

    def is_witness(self, device_id: str) -> bool:
        return device_id in self.index.by_device

    def is_custodian(self, device_id: str) -> bool:
        return device_id == self._custodian_id

    def is_holder(self, device_id: str) -> bool:
        witnesses = self.index.by_device
        return device_id in witnesses or (device_id == self._custodian_id and bool(witnesses))

    def claim_custody(self, device_id: str, head_epoch: int) -> bool:
        if self._custodian_id in (None, device_id) or head_epoch > self._custody_epoch + 1:
            self._custodian_id, self._custody_epoch = device_id, head_epoch
            return True
        return False

    def release_custody(self, device_id: str) -> None:
        if device_id == self._custodian_id:
            self._custodian_id = None

    def build_coverage(self, device_id: str) -> RoundCoverage | None:
        return encode_coverage(self.index.rounds) if device_id == self._custodian_id else None

    def has_copies(self, device_id: str) -> bool:
        return len(self.list_groups()) > len(self.index.by_device.get(device_id, ()))

    def add_lost_rounds(self, lost_rounds: RoundCoverage) -> None:
        for cluster_id, encoded in lost_rounds.items():
            self.index.add_rounds(cluster_id, decode_rounds(encoded))

    def list_groups(self) -> list[WitnessGroup]:
        return self.index.list_groups()

    def list_unannounced_versions(self) -> list[tuple[int, WitnessGroup]]:
        groups = (group for group in self.list_groups() if not group.saved)
        return [(self.index.read_numbers(group).min(), group) for group in groups]

    def mark_saved(self, number: int, cluster_id: str, witnesses: tuple[str, ...]) -> None:
        self._add_witnesses(number, cluster_id, witnesses, ())

    def name_successors(self, group: WitnessGroup, device_ids: Iterable[str]) -> bool:
        numbers, named = self.index.read_numbers(group), (*group.list_devices(), *device_ids)
        for number in islice(numbers, SUCCESSOR_BATCH_SIZE):
            self._add_witnesses(number, group.cluster_id, (), named)
        return len(numbers) > SUCCESSOR_BATCH_SIZE

    def get_witness_indexes(self) -> Mapping[str, int]:
        return self.index.device_indexes

    def set_witness_indexes(self, indexes: Mapping[str, int]) -> None:
        for device_id, index in indexes.items():
            if self.is_witness(device_id):
                self.index.set_device_index(device_id, index)

    def list_possibly_revoked(self, revoked_indexes: AbstractBitMap) -> list[str]:
        indexes = self.index.device_indexes
        return [
            device_id
            for device_id in self.index.by_device
            if (index := indexes.get(device_id)) is None
            or (index != NO_DEVICE and index in revoked_indexes)
        ]

    def set_fleet_counts(
        self, counts: LocationCounts, voter_counts: LocationCounts | None = None
    ) -> None:
        self.location_revision += counts != self.fleet_counts
        self._store_counts(
            counts, voter_counts or self._voter_counts, min(counts, self._witness_counts)
        )

    def _set_witness_counts(self, counts: LocationCounts) -> None:
        self._store_counts(self.fleet_counts, self._voter_counts, min(counts, self.fleet_counts))

    def _store_counts(self, *counts: LocationCounts) -> None:
        if counts != (self.fleet_counts, self._voter_counts, self._witness_counts):
            self.fleet_counts, self._voter_counts, self._witness_counts = counts
            self._unwritten_rows[LOCATIONS_KEY] = msgpack.encode(counts)

    def has_fleet_grown(self) -> bool:
        return self._witness_counts < self.fleet_counts

    def needs_witness_poll(self, revoked: AbstractBitMap) -> bool:
        return (
            self._polled_devices is None
            or revoked != self._polled_devices
            or self.has_fleet_grown()
        )

    def may_lack_copies(self, revoked: AbstractBitMap) -> bool:
        """Return whether a version here may have only one disk left among its witnesses."""
        return self.is_holder(self._custodian_id or "") and (
            self._redundant_devices is None
            or revoked != self._redundant_devices
            or self._witness_counts[0] < SAFE_NODE_COUNT <= self.fleet_counts[0]
        )

    def record_witness_poll(self, revoked: AbstractBitMap, *, is_finished: bool) -> None:
        self._redundant_devices = revoked = FrozenBitMap(revoked)
        counts = self.fleet_counts if is_finished else (SAFE_NODE_COUNT, 1)
        self._set_witness_counts(max(counts, self._witness_counts))
        if is_finished:
            self._polled_devices = revoked
            self._unwritten_rows[POLLED_KEY] = revoked.serialize()

    def build_witness_filter(self, device_id: str, head_epoch: int) -> int:
        is_custodian = device_id == self._custodian_id
        return self.index.build_witness_filter(None if is_custodian else device_id, head_epoch)

    def count_announcement(self, state: DurableState) -> None:
        if state.saved is None:
            return
        witnesses = dict(state.saved.witnesses)
        self._announced_indexes.update(
            zip(chain(*witnesses.values()), state.saved.indexes, strict=False)
        )
        for cluster_index, head in enumerate(entry.head for entry in state.head.record.clusters):
            for device_id in witnesses.get(cluster_index, ()):
                if head.version > self._announced_versions.get((head.cluster_id, device_id), -1):
                    self._announced_versions[head.cluster_id, device_id] = head.version
                    self._announced_counts[device_id] += 1

    def count_expected_versions(self) -> dict[str, int]:
        return self._announced_counts | self.index.count_saved_versions()

    def build_digests(self, device_id: str, head_epoch: int) -> list[PairDigest]:
        return self.index.build_digests(device_id, head_epoch)

    def describe_held_versions(self, request: RestoreRequest) -> RestoreRequest:
        own_groups = self.index.by_device.get(request.device_id, {})
        cluster_count = len({group.cluster_id for group in own_groups})
        max_group_count = max(MAX_HELD_GROUP_COUNT, 2 * cluster_count)
        versions = _select_lacking(own_groups.items(), request.device_id, replace(request, held=()))
        numbers: dict[WitnessGroup, list[int]] = {}
        max_version = request.max_version
        for version_count, (number, group) in enumerate(versions, 1):
            if number > max_version:
                break
            numbers.setdefault(group, []).append(number)
            if len(numbers) >= max_group_count or version_count >= MAX_HELD_VERSION_COUNT:
                max_version = number
        held = tuple(
            (group, BitMap64(values, optimize=True).serialize())
            for group, values in numbers.items()
        )
        return replace(request, max_version=max_version, held=held)

    def read_versions(self, device_id: str, request: RestoreRequest) -> RestoreReply:
        requester_id, is_custodian = request.device_id, device_id == self._custodian_id
        shared_groups = self.index.list_shared_groups(device_id, requester_id)
        if device_id == requester_id or not (shared_groups or is_custodian):
            return RestoreReply(request.nonce, ())
        lacking, has_copies = _select_lacking(shared_groups, device_id, request), False
        if is_custodian:
            # Every version that names the requester is one that it shares with itself.
            all_groups = self.index.list_shared_groups(requester_id, requester_id)
            copies = _select_lacking(all_groups, requester_id, request)
            if request.includes_copies:
                lacking = copies
            else:
                has_copies = any(not group.get_rank(device_id, requester_id) for _, group in copies)
        versions = (
            layout.read_archived_version(self._store, number, group, includes_model=True)
            for number, group in lacking
        )
        selected = tuple(islice(filter(None, versions), request.max_count))
        return RestoreReply(request.nonce, selected, has_copies)

    def query_versions(self, device_id: str, query: VersionQuery) -> RestoreReply:
        cluster_ids = {group.cluster_id for group in self.index.by_device.get(device_id, ())}
        if query.includes_copies and device_id == self._custodian_id:
            cluster_ids.update(self.index.list_cluster_ids())
        if query.model_hash and query.cluster_id in cluster_ids:
            model = layout.read_model(self._store, query.model_hash)
            version = Version(query.cluster_id, model_hash=query.model_hash)
            found = (ArchivedVersion(version, (), None, model),) if model else ()
            return RestoreReply(query.nonce, found)
        keys = sorted(
            key
            for cluster_id in cluster_ids
            if query.cluster_id in (None, cluster_id)
            for key in layout.list_newest_keys(
                self._store, cluster_id, query.min_version, query.max_version, query.max_count
            )
        )
        versions = (
            layout.read_archived_version(
                self._store, key[0], self._read_group(*key), includes_model=query.includes_model
            )
            for key in keys
        )
        return RestoreReply(query.nonce, tuple(filter(None, versions)))

    def add_versions(self, versions: Iterable[ArchivedVersion]) -> None:
        for archived in versions:
            self._unwritten_rows.update(layout.encode_version(replace(archived, witnesses=())))
            self._add_witnesses(*archived.key, archived.witnesses, archived.named_witnesses)
            self.index.add_rounds(archived.version.cluster_id, [archived.version.round])

    def has_unwritten_index(self) -> bool:
        """Return whether the next start would index the stored versions again."""
        return layout.INDEX_PREFIX in self._unwritten_rows and bool(self.index.by_device)

    def extend_batch(
        self, batch: dict[bytes, bytes | None], state_blobs: Iterable[Mapping[bytes, bytes]]
    ) -> None:
        """Add the unwritten rows, and merge the witnesses in `state_blobs` with the stored ones.

        A new proposer certifies a head again, possibly with other witnesses. Those of either
        certification must be able to restore the version.
        """
        prefix = layout.SAVED_PREFIX
        announced = {
            row: rows for rows in state_blobs for row in rows.items() if row[0].startswith(prefix)
        }
        for (key, value), rows in announced.items():
            batch.pop(key, None)
            if (key, value) not in self._merged_rows:
                self._merged_rows.append((key, value))
                number, cluster_id = layout.parse_version_key(prefix, key)
                witnesses = layout.decode_witnesses(value)
                self._add_witnesses(number, cluster_id, witnesses, ())
                if round_number := layout.read_round(rows.get, number, cluster_id):
                    self.index.add_rounds(cluster_id, [round_number])
        # The index now counts these versions, and a retry of `batch` may lack their states.
        self._unwritten_rows.update(
            row for row in batch.items() if row[0].startswith(layout.ARCHIVE_PREFIXES)
        )
        self.set_witness_indexes(self._announced_indexes)
        self._announced_indexes = {}
        self._rows_in_flight = self._unwritten_rows.copy()
        batch |= self._rows_in_flight

    def complete_batch(self) -> None:
        """Note that the last extended batch is durable."""
        for key, value in self._rows_in_flight.items():
            if self._unwritten_rows[key] == value:
                del self._unwritten_rows[key]
        self._rows_in_flight = {}

    def _add_witnesses(
        self, number: int, cluster_id: str, saved: tuple[str, ...], named: tuple[str, ...]
    ) -> None:
        known = self._read_group(number, cluster_id)
        saved, named = merge_witnesses(known.saved, saved), merge_witnesses(known.named, named)
        group = WitnessGroup(cluster_id, saved, () if set(named).issubset(saved) else named)
        if group == known:
            return
        if not known.list_devices() and self._voter_counts < self.fleet_counts:
            # The round that admits a node certifies its versions without that node.
            self.location_revision += 1
            self._set_witness_counts(min(self._voter_counts, self._witness_counts))
        self.index.remove_version(known, number)
        self.index.add_version(group, number)
        name = layout.build_version_name(number, cluster_id)
        for prefix, ids in ((layout.SAVED_PREFIX, saved), (layout.NAMED_PREFIX, group.named)):
            self._unwritten_rows[prefix + name] = layout.encode_witnesses(ids) if ids else None

    def _read_group(self, number: int, cluster_id: str) -> WitnessGroup:
        name, rows = layout.build_version_name(number, cluster_id), self._unwritten_rows
        values = (
            rows[key] if key in rows else self._store.read_value(key)
            for key in (layout.SAVED_PREFIX + name, layout.NAMED_PREFIX + name)
        )
        return WitnessGroup(cluster_id, *(layout.decode_witnesses(v) if v else () for v in values))


def _decode_polled_devices(encoded: bytes | None) -> FrozenBitMap | None:
    """Up to release 0.4, the row held only their number, which identifies no set but the empty."""
    if not encoded or encoded.isdigit():
        return FrozenBitMap() if encoded == b"0" else None
    return FrozenBitMap.deserialize(encoded)


def _select_lacking(
    groups: Iterable[tuple[WitnessGroup, VersionSummary]], peer_id: str, request: RestoreRequest
) -> Iterator[tuple[int, WitnessGroup]]:
    """Yield the requested versions of `groups`, which all name `peer_id`, in key order."""
    pair = peer_id, request.device_id
    held = [
        (group.cluster_id, rank, BitMap64.deserialize(numbers))
        for group, numbers in request.held
        if (rank := group.get_rank(*pair))
    ]
    streams = []
    for group, summary in groups:
        min_version = request.after_key[0] + (group.cluster_id <= request.after_key[1])
        if summary.last_version < min_version:
            continue
        lacking, rank = BitMap64.deserialize(summary.numbers), group.get_rank(*pair)
        lacking.remove_range(0, min_version)
        lacking.remove_range(min(request.max_version, MAX_VERSION) + 1, MAX_VERSION + 1)
        for cluster_id, held_rank, numbers in held:
            if lacking and cluster_id == group.cluster_id and held_rank >= rank:
                lacking -= numbers
        if lacking:
            streams.append(zip(lacking, repeat(group)))
    yield from heapq.merge(*streams, key=lambda item: (item[0], item[1].cluster_id))
