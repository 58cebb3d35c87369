"""Summarizes a store's versions with one entry for each distinct group of witnesses.

Witnesses change only after faults or churn, so the entries grow with those, not with the versions.

host/index/               marks the index as complete; a store without it is indexed once
host/index/<hash>         a WitnessGroup with its VersionSummary
host/index/rounds/<id>    a cluster's rounds that are in a group or known as lost, as a BitMap
host/index/rounds//<id>   a former cluster's last round in the epoch that a recovery retired
host/index/device/<id>    the device index of a witness, if known
host/index/polled         the number of revoked devices at the last finished poll of the witnesses
host/index/locations      the LocationCounts of the fleet, of its voters and of the witnesses
"""

import zlib
from collections import Counter
from collections.abc import Iterable, Mapping
from functools import reduce
from operator import or_

from msgspec import Struct, msgpack
from pyroaring import BitMap, BitMap64

from meshfl.archive import layout
from meshfl.archive.wire.messages import MAX_VERSION, WitnessGroup
from meshfl.archive.wire.round_coverage import FINAL_PREFIX
from meshfl.archive.wire.witness_digests import (
    CHECKSUM_MODULUS,
    PairDigest,
    build_total,
    hash_witness,
)
from meshfl.archive.wire.witness_filter import (
    HALF_BIT_COUNT,
    build_filter,
    compute_first_recent_version,
)
from meshfl.protocol.records import compute_hash
from meshfl.protocol.store import Store

# A scan of this many rows takes about 10 ms. It exceeds the number of clusters.
SCAN_ROW_COUNT = 2048
# The value of the row that marks the index as complete. With another, the store is indexed again.
_INDEX_FORMAT = b"3"
# An index of this format may claim versions whose rows a failed write dropped. It is checked once.
_UNCHECKED_FORMAT = b"2"
_ROUNDS_PREFIX = layout.INDEX_PREFIX + b"rounds/"
_FINAL_ROUND_PREFIX = _ROUNDS_PREFIX + FINAL_PREFIX.encode()
_DEVICE_PREFIX = layout.INDEX_PREFIX + b"device/"
POLLED_KEY = layout.INDEX_PREFIX + b"polled"
LOCATIONS_KEY = layout.INDEX_PREFIX + b"locations"


class VersionSummary(Struct, array_like=True):
    # The highest version number. It stays when that version moves to another group.
    last_version: int
    has_last_version: bool = True
    count: int = 0
    checksum: int = 0
    # The version numbers, as a serialized BitMap64.
    numbers: bytes = BitMap64().serialize()


class WitnessIndex:
    def __init__(self, store: Store, unwritten_rows: dict[bytes, bytes | None]) -> None:
        """Each change adds its rows to `unwritten_rows`."""
        self._unwritten_rows = unwritten_rows
        self._summaries: dict[WitnessGroup, VersionSummary] = {}
        self.by_device: dict[str, dict[WitnessGroup, VersionSummary]] = {}
        self._group_filters: dict[WitnessGroup, int] = {}
        # By group with `named` witnesses, the head of the first filter since it gained a version.
        self._naming_epochs: dict[WitnessGroup, int] = {}
        # By witness, its highest version number, and its digests for any head above that number.
        self._digest_cache: dict[str, tuple[int, list[PairDigest]]] = {}
        self.rounds: dict[str, BitMap] = {}
        self.device_indexes: dict[str, int] = {}
        stored_format = store.read_value(layout.INDEX_PREFIX)
        if stored_format in (_INDEX_FORMAT, _UNCHECKED_FORMAT):
            self._read_index(store)
        else:
            self._index_store(store)
        if stored_format != _INDEX_FORMAT:
            self._check_versions(store)
            self._unwritten_rows[layout.INDEX_PREFIX] = _INDEX_FORMAT

    def _read_index(self, store: Store) -> None:
        for key, value in list(store.scan_prefix(layout.INDEX_PREFIX))[1:]:
            if key.startswith(_ROUNDS_PREFIX):
                self.rounds[key.removeprefix(_ROUNDS_PREFIX).decode()] = BitMap.deserialize(value)
            elif key.startswith(_DEVICE_PREFIX):
                self.device_indexes[key.removeprefix(_DEVICE_PREFIX).decode()] = int(value)
            elif key not in (POLLED_KEY, LOCATIONS_KEY):
                self._insert_group(*msgpack.decode(value, type=tuple[WitnessGroup, VersionSummary]))

    def list_groups(self) -> list[WitnessGroup]:
        return list(self._summaries)

    def read_numbers(self, group: WitnessGroup) -> BitMap64:
        return BitMap64.deserialize(self._summaries.get(group, VersionSummary(0)).numbers)

    def set_device_index(self, device_id: str, index: int | None) -> None:
        if index == self.device_indexes.get(device_id):
            return
        key = _DEVICE_PREFIX + device_id.encode()
        if index is None:
            del self.device_indexes[device_id]
            self._unwritten_rows[key] = None
        else:
            self.device_indexes[device_id], self._unwritten_rows[key] = index, b"%d" % index

    def add_rounds(self, cluster_id: str, added: Iterable[int]) -> None:
        rounds = self.rounds.setdefault(cluster_id, BitMap())
        rounds.update(added)
        rounds.run_optimize()
        self._unwritten_rows[_ROUNDS_PREFIX + cluster_id.encode()] = rounds.serialize()

    def list_cluster_ids(self) -> list[str]:
        return sorted({group.cluster_id for group in self._summaries})

    def add_version(self, group: WitnessGroup, number: int) -> None:
        if group not in self._summaries:
            self._insert_group(group, VersionSummary(number))
        summary = self._summaries[group]
        summary.last_version = max(summary.last_version, number)
        self._naming_epochs.pop(group, None)
        self._count_version(group, number, 1)

    def remove_version(self, group: WitnessGroup, number: int) -> None:
        if group in self._summaries:
            self._count_version(group, number, -1)

    def list_shared_groups(
        self, device_id: str, peer_id: str
    ) -> list[tuple[WitnessGroup, VersionSummary]]:
        groups = min(self.by_device.get(device_id, {}), self.by_device.get(peer_id, {}), key=len)
        return [item for item in groups.items() if item[0].get_rank(device_id, peer_id)]

    def build_witness_filter(self, device_id: str | None, head_epoch: int) -> int:
        """Cover the versions that name `device_id`, or all if it is None."""
        first_recent_version, witness_filter = compute_first_recent_version(head_epoch), 0
        summaries = self._summaries if device_id is None else self.by_device[device_id]
        for group, summary in summaries.items():
            change_epoch = summary.last_version
            if group.named:
                # A recent backup of a successor may lack versions of any age.
                change_epoch = self._naming_epochs.setdefault(group, max(change_epoch, head_epoch))
            shift = 0 if change_epoch >= first_recent_version else HALF_BIT_COUNT
            witness_filter |= self._group_filters[group] << shift
        return witness_filter

    def count_saved_versions(self) -> Counter[str]:
        """Return the number of saved versions by witness."""
        counts: Counter[str] = Counter()
        for group, summary in self._summaries.items():
            for device_id in group.saved:
                counts[device_id] += summary.count
        return counts

    def build_digests(self, device_id: str, head_epoch: int) -> list[PairDigest]:
        if device_id not in self._digest_cache:
            last_version = max(s.last_version for s in self.by_device[device_id].values())
            if last_version < head_epoch:
                digests = self._compute_digests(device_id, head_epoch)
                self._digest_cache[device_id] = last_version, digests
        cached = self._digest_cache.get(device_id)
        if cached and cached[0] < head_epoch:
            return cached[1].copy()
        return self._compute_digests(device_id, head_epoch)

    def _compute_digests(self, device_id: str, head_epoch: int) -> list[PairDigest]:
        totals: dict[str, tuple[int, int]] = {}
        for group, summary in self.by_device[device_id].items():
            # The running wave may announce the head as saved, which disks record at different
            # times. So the head has rank 1 at most.
            has_head = summary.has_last_version and summary.last_version >= head_epoch
            head_checksum = _hash_version(group, summary.last_version)
            for peer_id in group.list_devices():
                rank = group.get_rank(device_id, peer_id)
                excess = has_head and rank > 1
                rank_sum, checksum = totals.get(peer_id, (0, 0))
                totals[peer_id] = (
                    rank_sum + rank * summary.count - excess,
                    checksum + rank * summary.checksum - excess * head_checksum,
                )
        version_count = sum(summary.count for summary in self.by_device[device_id].values())
        own_hash = hash_witness(device_id)
        digests = [build_total(device_id, version_count, is_offer=False)]
        for peer_id, (rank_sum, checksum) in totals.items():
            if rank_sum and peer_id != device_id:
                peer_hash, content = hash_witness(peer_id), (rank_sum, checksum % CHECKSUM_MODULUS)
                digests.append(PairDigest(peer_hash, own_hash, True, *content))
                digests.append(PairDigest(own_hash, peer_hash, False, *content))
        return digests

    def _index_store(self, store: Store) -> None:
        for cluster_id, last_round in read_final_rounds(store).items():
            self.rounds[FINAL_PREFIX + cluster_id] = BitMap([last_round])
        last_version = -1
        while last_version < MAX_VERSION:
            groups, last_version = _scan_groups(store, last_version + 1, MAX_VERSION)
            for number, group in groups:
                self.add_version(group, number)

    def _check_versions(self, store: Store) -> None:
        """Index the rounds, and remove each version that lacks its record or its model.

        The other witnesses then find it missing, and supply it.
        """
        held_rounds = {cluster_id: BitMap() for cluster_id in self.list_cluster_ids()}
        for group in self.list_groups():
            for number in self.read_numbers(group):
                if stored := layout.read_archived_version(
                    store, number, group, includes_model=True
                ):
                    held_rounds[group.cluster_id].add(stored.version.round)
                    continue
                self.remove_version(group, number)
                # Without its record, the version's round is unknown.
                self.rounds.pop(group.cluster_id, None)
                name = layout.build_version_name(number, group.cluster_id)
                for prefix in (layout.SAVED_PREFIX, layout.NAMED_PREFIX):
                    self._unwritten_rows[prefix + name] = None
        for cluster_id, rounds in held_rounds.items():
            self.add_rounds(cluster_id, rounds)

    def _insert_group(self, group: WitnessGroup, summary: VersionSummary) -> None:
        self._summaries[group] = summary
        self._group_filters[group] = reduce(or_, map(build_filter, group.list_devices()), 0)
        for device_id in group.list_devices():
            self.by_device.setdefault(device_id, {})[group] = summary

    def _count_version(self, group: WitnessGroup, number: int, sign: int) -> None:
        summary = self._summaries[group]
        summary.count += sign
        summary.checksum += sign * _hash_version(group, number)
        numbers = BitMap64.deserialize(summary.numbers)
        (numbers.add if sign > 0 else numbers.discard)(number)
        numbers.run_optimize()
        summary.numbers = numbers.serialize()
        for device_id in group.list_devices():
            self._digest_cache.pop(device_id, None)
        if number == summary.last_version:
            summary.has_last_version = sign > 0
        key = layout.INDEX_PREFIX + compute_hash(msgpack.encode(group))
        self._unwritten_rows[key] = msgpack.encode((group, summary)) if summary.count else None
        if not summary.count:
            del self._summaries[group], self._group_filters[group]
            self._naming_epochs.pop(group, None)
            for device_id in group.list_devices():
                del self.by_device[device_id][group]
                if not self.by_device[device_id]:
                    del self.by_device[device_id]


def read_final_rounds(store: Store) -> dict[str, int]:
    return {
        key.removeprefix(_FINAL_ROUND_PREFIX).decode(): BitMap.deserialize(value).max()
        for key, value in store.scan_prefix(_FINAL_ROUND_PREFIX)
    }


def build_final_round_rows(final_rounds: Mapping[str, int]) -> dict[bytes, bytes]:
    return {
        _FINAL_ROUND_PREFIX + cluster_id.encode(): BitMap([last_round]).serialize()
        for cluster_id, last_round in final_rounds.items()
    }


def _scan_groups(
    store: Store, first_version: int, last_version: int
) -> tuple[list[tuple[int, WitnessGroup]], int]:
    """Return the first versions with witnesses in a closed range, as numbers with their groups.

    Also return the version number up to which that list is complete.
    """
    saved: dict[tuple[int, str], tuple[str, ...]] = {}
    named: dict[tuple[int, str], tuple[str, ...]] = {}
    for prefix, lists in ((layout.SAVED_PREFIX, saved), (layout.NAMED_PREFIX, named)):
        start, stop = layout.build_key_range(prefix, first_version, last_version)
        for key, value in store.scan_range(start, stop, SCAN_ROW_COUNT):
            lists[layout.parse_version_key(prefix, key)] = layout.decode_witnesses(value)
        if len(lists) == SCAN_ROW_COUNT:
            last_version = max(lists)[0] - 1
    groups = [
        (key[0], WitnessGroup(key[1], saved.get(key, ()), named.get(key, ())))
        for key in sorted(saved | named)
        if key[0] <= last_version
    ]
    return groups, last_version


def _hash_version(group: WitnessGroup, number: int) -> int:
    return zlib.crc32(layout.build_version_name(number, group.cluster_id))
