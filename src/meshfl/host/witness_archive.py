"""Indexes a node's saved versions by witness, and adds restored ones to its group commits."""

import heapq
import logging
from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Mapping
from functools import reduce
from itertools import groupby, islice
from operator import or_

from meshfl.errors import StorageError
from meshfl.host import archive
from meshfl.host.store import Store
from meshfl.protocol.archive_messages import ANY_WITNESS, ArchivedVersion, RestoreRequest
from meshfl.protocol.witness_filter import (
    HALF_BIT_COUNT,
    build_filter,
    compute_first_recent_version,
)
from meshfl.rounds.witnesses import merge_witnesses

_logger = logging.getLogger(__name__)


class WitnessArchive:
    """Implements protocol.archive_messages.Archive."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self.witness_lists: dict[str, list[tuple[str, ...]]] = {}
        self._filters: dict[tuple[str, ...], int] = {}
        # By list of witnesses, the sorted names of their versions. Few distinct lists exist.
        self._names: dict[tuple[str, ...], list[bytes]] = {}
        # By key in the store.
        self._stored_witnesses: dict[bytes, tuple[str, ...]] = {}
        self._restored_rows: dict[bytes, bytes] = {}
        # The rows of the batch in flight.
        self._batch: dict[bytes, bytes | None] = {}
        for key, value in store.scan_prefix(archive.SAVED_PREFIX):
            self._index_row(key, value)

    def build_witness_filter(self, device_id: str, head_epoch: int) -> int:
        recent_name = archive.build_version_name(compute_first_recent_version(head_epoch), "")
        witness_filter = 0
        for witnesses in self.witness_lists[device_id]:
            shift = 0 if self._names[witnesses][-1] >= recent_name else HALF_BIT_COUNT
            witness_filter |= self._filters[witnesses] << shift
        return witness_filter

    def read_versions(self, device_id: str, request: RestoreRequest) -> list[ArchivedVersion]:
        if device_id == request.device_id or device_id not in self.witness_lists:
            return []
        after_name = archive.build_version_name(*request.after_key)
        if request.device_id == ANY_WITNESS:
            witnesses = self._stored_witnesses.get(archive.SAVED_PREFIX + after_name, ())
            version = self._read_version(after_name) if device_id in witnesses else None
            return [version] if version else []
        stop_name = archive.build_version_name(request.max_version + 1, "")
        ranges = [
            islice(names, bisect_right(names, after_name), bisect_left(names, stop_name))
            for witnesses, names in self._names.items()
            if device_id in witnesses and request.device_id in witnesses
        ]
        # A version whose witnesses were merged is listed more than once.
        versions = (self._read_version(name) for name, _ in groupby(heapq.merge(*ranges)))
        return list(islice(filter(None, versions), request.max_count))

    def add_versions(self, versions: Iterable[ArchivedVersion]) -> None:
        for version in versions:
            self._restored_rows |= archive.encode_version(version)

    def extend_batch(
        self, batch: dict[bytes, bytes | None], state_blobs: Iterable[Mapping[bytes, bytes]]
    ) -> None:
        """Add the restored rows, and merge the witnesses in `state_blobs` with the stored ones.

        A new proposer certifies a head again, possibly with other witnesses. Those of either
        certification must be able to restore the version.
        """
        batch |= self._restored_rows
        merged: dict[bytes, tuple[str, ...]] = {}
        for rows in (self._restored_rows, *state_blobs):
            for key, value in rows.items():
                if key.startswith(archive.SAVED_PREFIX):
                    known = merged.get(key) or self._stored_witnesses.get(key, ())
                    merged[key] = merge_witnesses(known, archive.decode_witnesses(value))
        for key, witnesses in merged.items():
            if witnesses == self._stored_witnesses.get(key) and key not in self._restored_rows:
                batch.pop(key, None)
            else:
                batch[key] = archive.encode_witnesses(witnesses)
        self._batch = batch

    def complete_batch(self) -> None:
        """Note that the last extended batch is durable."""
        for key, value in self._batch.items():
            self._restored_rows.pop(key, None)
            if value is not None and key.startswith(archive.SAVED_PREFIX):
                self._index_row(key, value)
        self._batch = {}

    def _read_version(self, name: bytes) -> ArchivedVersion | None:
        """A salvaged store can lack some of a version's rows, until it has restored them."""
        try:
            return archive.read_saved_version(self._store, name)
        except StorageError as error:
            _logger.warning("cannot supply a saved version: %s", error)
            return None

    def _index_row(self, key: bytes, value: bytes) -> None:
        witnesses, name = archive.decode_witnesses(value), key.removeprefix(archive.SAVED_PREFIX)
        if witnesses not in self._names:
            self._names[witnesses] = []
            self._filters[witnesses] = reduce(or_, map(build_filter, witnesses), 0)
            for device_id in witnesses:
                self.witness_lists.setdefault(device_id, []).append(witnesses)
        names = self._names[witnesses]
        names[bisect_left(names, name) : bisect_right(names, name)] = [name]
        self._stored_witnesses[key] = witnesses
