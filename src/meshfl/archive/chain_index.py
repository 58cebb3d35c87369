"""Lists the rounds of each chain that a store holds, in one row per chain.

Within a chain, rounds and version numbers have the same order. So two bitmaps map one to the other.

host/index/              the format of a complete index; a store without it is indexed once
host/index/chain/<id>    the held rounds as a BitMap, and their version numbers as a BitMap64
host/index/rounds//<id>  a former cluster's last round in the epoch that a recovery retired
"""

from collections.abc import Mapping

from msgspec import msgpack
from pyroaring import BitMap, BitMap64

from meshfl.archive import layout
from meshfl.protocol.records import Version
from meshfl.protocol.store import Store

# The versions in memory at a time while a store is indexed.
SCAN_ROW_COUNT = 2048
_INDEX_FORMAT = b"4"
_CHAIN_PREFIX = layout.INDEX_PREFIX + b"chain/"
_FINAL_ROUND_PREFIX = layout.INDEX_PREFIX + b"rounds//"


class ChainIndex:
    def __init__(
        self, store: Store, unwritten_rows: dict[bytes, bytes | None], device_id: str
    ) -> None:
        """Each change adds its rows to `unwritten_rows`. `device_id` is a device of the node."""
        self._unwritten_rows = unwritten_rows
        self.rounds: dict[str, BitMap] = {}
        self._numbers: dict[str, BitMap64] = {}
        self.final_rounds = read_final_rounds(store)
        if store.read_value(layout.INDEX_PREFIX) != _INDEX_FORMAT:
            self._index_store(store, device_id)
            return
        for key, value in store.scan_prefix(_CHAIN_PREFIX):
            cluster_id = key.removeprefix(_CHAIN_PREFIX).decode()
            rounds, numbers = msgpack.decode(value, type=tuple[bytes, bytes])
            self.rounds[cluster_id] = BitMap.deserialize(rounds)
            self._numbers[cluster_id] = BitMap64.deserialize(numbers)

    def get_number(self, cluster_id: str, round_number: int) -> int:
        """Return the version number of a held round."""
        return self._numbers[cluster_id][self.rounds[cluster_id].rank(round_number) - 1]

    def list_newest_numbers(self, cluster_id: str, max_version: int, count: int) -> list[int]:
        """Return the last `count` version numbers of a chain up to `max_version`, ascending."""
        numbers = self._numbers[cluster_id]
        stop_index = numbers.rank(max_version)
        return [numbers[index] for index in range(max(0, stop_index - count), stop_index)]

    def add_version(self, version: Version) -> bool:
        """Return False if the chain already has the round or the number of `version`."""
        if is_new := self._insert_version(version):
            self._write_chain(version.cluster_id)
        return is_new

    def remove_round(self, cluster_id: str, round_number: int) -> None:
        self._numbers[cluster_id].remove(self.get_number(cluster_id, round_number))
        self.rounds[cluster_id].remove(round_number)
        self._write_chain(cluster_id)

    def remove_versions_after(self, max_number: int) -> list[tuple[int, str]]:
        """Return the number and the cluster identifier of each removed version."""
        removed = []
        for cluster_id, numbers in self._numbers.items():
            while numbers and numbers.max() > max_number:
                removed.append((numbers.max(), cluster_id))
                self.remove_round(cluster_id, self.rounds[cluster_id].max())
        return removed

    def _insert_version(self, version: Version) -> bool:
        rounds = self.rounds.setdefault(version.cluster_id, BitMap())
        numbers = self._numbers.setdefault(version.cluster_id, BitMap64())
        if version.round in rounds or version.version in numbers:
            return False
        rounds.add(version.round)
        numbers.add(version.version)
        return True

    def _write_chain(self, cluster_id: str) -> None:
        rounds, numbers = self.rounds[cluster_id], self._numbers[cluster_id]
        rounds.run_optimize()
        numbers.run_optimize()
        row = msgpack.encode((rounds.serialize(), numbers.serialize()))
        self._unwritten_rows[_CHAIN_PREFIX + cluster_id.encode()] = row

    def _index_store(self, store: Store, device_id: str) -> None:
        """Replace an earlier index. Up to release 0.4, a version could lack its holders.

        A version that lacks them at a later indexing has lost them, so they stay unknown.
        """
        if is_first := store.read_value(layout.SAVED_PREFIX) is None:
            self._unwritten_rows[layout.SAVED_PREFIX] = _INDEX_FORMAT
        for key, _ in store.scan_prefix(layout.INDEX_PREFIX):
            if not key.startswith(_FINAL_ROUND_PREFIX):
                self._unwritten_rows[key] = None
        start_name, stop_name = b"", layout.MAX_VERSION_NAME
        while page := layout.read_version_page(store, start_name, stop_name, SCAN_ROW_COUNT):
            for stored in page:
                name = layout.build_version_name(stored.version.version, stored.version.cluster_id)
                start_name = name + b"\0"
                if layout.read_model(store, stored.version.model_hash) is None:
                    continue
                self._insert_version(stored.version)
                if is_first and not stored.holders:
                    named = store.read_value(layout.NAMED_PREFIX + name)
                    holders = named or layout.encode_holders((device_id,))
                    self._unwritten_rows[layout.SAVED_PREFIX + name] = holders
        for cluster_id in self.rounds:
            self._write_chain(cluster_id)
        self._unwritten_rows[layout.INDEX_PREFIX] = _INDEX_FORMAT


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
