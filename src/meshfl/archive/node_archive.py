"""The saved versions and the candidates on one node's disk.

Each change is written no later than the next state that a device persists. A candidate's deletion
and its saved version are in one batch, and only a fork deletes a saved version.
"""

from collections.abc import Iterable, Iterator, Mapping

from msgspec import msgpack
from msgspec.structs import replace
from pyroaring import BitMap

from meshfl.archive import layout
from meshfl.archive.chain_index import ChainIndex
from meshfl.archive.holder_rule import (
    AcceptedRecord,
    Candidate,
    Outcome,
    find_ancestor,
    judge_by_epoch,
    judge_by_version,
    list_deciding_rounds,
)
from meshfl.archive.salvaged_head import SALVAGED_HEAD_KEY, read_salvaged_head
from meshfl.archive.save_ledger import SaveLedger, is_saved, list_new_heads
from meshfl.archive.wire.messages import ArchivedVersion, VersionQuery
from meshfl.archive.wire.reports import SaveAck
from meshfl.archive.wire.round_coverage import RoundCoverage, decode_rounds
from meshfl.protocol.durable import DurableState
from meshfl.protocol.records import Epoch, Model, Version
from meshfl.protocol.store import Store

# Each attempt at an epoch can propose another record with the same version.
MAX_ACCEPTED_RECORD_COUNT = 8


class NodeArchive:
    """Implements meshfl.archive.wire.messages.Archive."""

    def __init__(self, store: Store, location: int, device_id: str = "", *other_ids: str) -> None:
        """`device_id` and `other_ids` are the devices of the node at `location`."""
        self._store = store
        self._location, self._device_id = location, device_id
        self._device_ids = {device_id, *other_ids}
        # Every batch repeats these until one succeeds. The index already counts them.
        self._unwritten_rows: dict[bytes, bytes | None] = {}
        self._rows_in_flight: dict[bytes, bytes | None] = {}
        self._index = ChainIndex(store, self._unwritten_rows, device_id)
        self._ledger = SaveLedger(store, self._unwritten_rows, self._device_ids)
        self._candidates = {c.version: c for c in layout.list_candidates(store)}
        self._device_ids.update(candidate.device_id for candidate in self._candidates.values())
        self._salvaged_head = read_salvaged_head(store)
        self._newest_versions: dict[str, Version] = {}
        # The device that speaks for the archive, and the newest head for which it has done so.
        self.owner_index: int | None = None
        self.owner_epoch = -1
        # See meshfl.archive.readiness.
        self.awaited_number: int | None = 0

    @property
    def rounds(self) -> Mapping[str, BitMap]:
        return self._index.rounds

    @property
    def final_rounds(self) -> Mapping[str, int]:
        return self._index.final_rounds

    @property
    def max_valid_version(self) -> int | None:
        """Not None if the node knew of a fork before a repair, and has not rejoined since."""
        return self._salvaged_head.max_valid_version if self._salvaged_head else None

    def list_candidates(self) -> list[Version]:
        return list(self._candidates)

    def add_candidate(self, base: Epoch, version: Version, model: Model, device_id: str) -> None:
        self._device_ids.add(device_id)
        if version in self._candidates:
            return
        parent = base.get_head(version.cluster_id)
        is_archived = parent.model_hash == model.hash and self.is_newest_saved(parent)
        data = b"" if is_archived else model.data
        self._write_candidate(Candidate(version, base.number, base.hash, device_id, data))

    def is_candidate_durable(self, version: Version) -> bool:
        is_unwritten = layout.build_candidate_key(version) in self._unwritten_rows
        return version in self._candidates and not is_unwritten

    def is_newest_saved(self, version: Version) -> bool:
        """Return whether `version` is the newest of its chain that this boot has saved."""
        return self._newest_versions.get(version.cluster_id) == version

    def restore_epoch(self, epoch: Epoch) -> None:
        """Take the newest epoch of the store, at a boot."""
        self._ledger.add_epoch(epoch)

    def add_commit(self, state: DurableState, *, keeps_all: bool) -> None:
        """Decide candidates by `state.head`, and save the heads that the node must keep.

        With `keeps_all`, the node also keeps those for which it is neither holder nor replica.
        Every node keeps a head without holders: an upgrade may have preceded its commit.
        """
        epoch = state.head
        replicated_ids = epoch.replicated_ids.get(self._location, ())
        self._check_salvaged_head(epoch)
        self._ledger.add_epoch(epoch)
        for cluster_id, round_number in self._ledger.take_lost_rounds():
            for archived in self._read_chain(cluster_id, BitMap([round_number])):
                self._ledger.add_unsaved_version(archived.version, archived.holders)
        if state.accepted is not None and self._candidates:
            self._add_accepted_record(state.accepted)
        for candidate in list(self._candidates.values()):
            version, outcome = candidate.version, judge_by_epoch(candidate, epoch)
            if outcome is Outcome.COMMITTED:
                is_holder = self._has_holder(epoch.chains[version.cluster_id].holders)
                if is_holder or keeps_all or version.cluster_id in replicated_ids:
                    self._save_head(epoch, version, self._get_candidate_model(candidate))
            elif outcome is Outcome.UNDECIDED:
                if (record := find_ancestor(candidate, epoch.number, epoch.record.lineage)) is None:
                    continue
                model, loss = self._get_candidate_model(candidate), record.validation_loss
                self.add_versions([ArchivedVersion(version, record.holders, loss, model)])
            self._delete_candidate(version)
        if not (keeps_all or replicated_ids or epoch.heads_without_holders):
            return
        models = {model.hash: model.data for model in state.models}
        for head in (entry.head for entry in epoch.record.clusters):
            is_kept = keeps_all or head.cluster_id in replicated_ids
            if head.model_hash in models and (is_kept or head in epoch.heads_without_holders):
                self._save_head(epoch, head, models[head.model_hash])

    def add_versions(self, versions: Iterable[ArchivedVersion]) -> None:
        for archived in versions:
            version = archived.version
            if archived.model and self._index.add_version(version):
                self._unwritten_rows.update(layout.encode_version(archived))
                self._ledger.add_version(version, archived.holders)
                if version.round == self.rounds[version.cluster_id].max():
                    self._newest_versions[version.cluster_id] = version

    def list_acks(self, epoch: Epoch) -> tuple[SaveAck, ...]:
        def is_durable(ack: SaveAck) -> bool:
            number = self._index.get_number(ack.cluster_id, ack.round)
            return layout.build_version_key(number, ack.cluster_id) not in self._unwritten_rows

        return tuple(filter(is_durable, self._ledger.list_acks(epoch, self.rounds)))

    def add_announcement(self, acks: Iterable[SaveAck]) -> bool:
        return self._ledger.add_announcement(acks)

    def decide_candidates(self, epoch: Epoch) -> bool:
        """Decide candidates by the saved versions. Return whether any was decided."""
        candidate_count = len(self._candidates)
        for candidate in list(self._candidates.values()):
            version, rounds = candidate.version, list_deciding_rounds(candidate.version, epoch)
            if (committed := next(self._read_chain(version.cluster_id, rounds), None)) is None:
                continue
            if judge_by_version(candidate, committed.version) is Outcome.COMMITTED:
                model = self._get_candidate_model(candidate)
                self.add_versions([ArchivedVersion(version, (candidate.device_id,), None, model)])
            self._delete_candidate(version)
        return len(self._candidates) < candidate_count

    def read_rounds(self, coverage: RoundCoverage) -> Iterator[ArchivedVersion]:
        for cluster_id, encoded in coverage.items():
            yield from self._read_chain(cluster_id, BitMap(decode_rounds(encoded)))

    def query_versions(self, query: VersionQuery) -> tuple[ArchivedVersion, ...]:
        if query.model_hash and query.cluster_id is not None:
            model = layout.read_model(self._store, query.model_hash)
            version = Version(query.cluster_id, model_hash=query.model_hash)
            return (ArchivedVersion(version, (), None, model),) if model else ()
        keys = sorted(
            (number, cluster_id)
            for cluster_id in self.rounds
            if query.cluster_id in (None, cluster_id)
            for number in self.list_newest_numbers(cluster_id, query.max_version, query.max_count)
            if number >= query.min_version
        )
        pending_masks = self._ledger.pending_masks
        versions = (
            layout.read_version(self._read_value, key, includes_model=query.includes_model)
            for key in keys
        )
        return tuple(
            found if is_saved(found.version, pending_masks) else replace(found, holders=())
            for found in filter(None, versions)
        )

    def list_newest_numbers(self, cluster_id: str, max_version: int, count: int) -> list[int]:
        return self._index.list_newest_numbers(cluster_id, max_version, count)

    def has_unwritten_index(self) -> bool:
        """Return whether the next start would index the stored versions again."""
        return layout.INDEX_PREFIX in self._unwritten_rows and bool(self.rounds)

    def take_rows(self) -> dict[bytes, bytes | None]:
        """Return the rows for the next batch."""
        self._rows_in_flight = self._unwritten_rows.copy()
        return self._rows_in_flight

    def complete_batch(self) -> None:
        """Note that the rows of the last take_rows are durable."""
        for key, value in self._rows_in_flight.items():
            if self._unwritten_rows[key] == value:
                del self._unwritten_rows[key]
        self._rows_in_flight = {}

    def _save_head(self, epoch: Epoch, head: Version, model: bytes) -> None:
        """Like the index of an earlier release's store, it names this node if no record does."""
        if head.round:
            chain = epoch.chains.get(head.cluster_id)
            holders = chain.holders if chain and chain.holders else (self._device_id,)
            index = epoch.cluster_indexes.get(head.cluster_id)
            loss = None if index is None else epoch.record.clusters[index].validation_loss
            self.add_versions([ArchivedVersion(head, holders, loss, model)])

    def _check_salvaged_head(self, epoch: Epoch) -> None:
        """Delete the versions and candidates of a repaired store that `epoch` shows as forked."""
        if (head := self._salvaged_head) is None:
            return
        if (fork_number := head.find_fork_number(epoch)) is not None:
            for number, cluster_id in self._index.remove_versions_after(fork_number):
                self._unwritten_rows |= dict.fromkeys(layout.list_version_keys(number, cluster_id))
            for version in [v for v in self._candidates if v.version > fork_number]:
                self._delete_candidate(version)
        elif epoch.number < head.decode_epoch().number:
            return
        self._salvaged_head = self._unwritten_rows[SALVAGED_HEAD_KEY] = None

    def _has_holder(self, holders: Iterable[str]) -> bool:
        return not self._device_ids.isdisjoint(holders)

    def _add_accepted_record(self, accepted: Epoch) -> None:
        """Name `accepted` in the candidates for which it makes this node a holder."""
        for head in filter(self._candidates.__contains__, list_new_heads(accepted)):
            candidate, holders = self._candidates[head], accepted.chains[head.cluster_id].holders
            entry = accepted.record.clusters[accepted.cluster_indexes[head.cluster_id]]
            is_named = any(known.branch_id == accepted.branch_id for known in candidate.records)
            if self._has_holder(holders) and not is_named:
                record = AcceptedRecord(accepted.branch_id, holders, entry.validation_loss)
                records = (*candidate.records, record)[-MAX_ACCEPTED_RECORD_COUNT:]
                self._write_candidate(replace(candidate, records=records))

    def _write_candidate(self, candidate: Candidate) -> None:
        key = layout.build_candidate_key(candidate.version)
        self._candidates[candidate.version] = candidate
        self._unwritten_rows[key] = msgpack.encode(candidate)

    def _delete_candidate(self, version: Version) -> None:
        del self._candidates[version]
        self._unwritten_rows[layout.build_candidate_key(version)] = None

    def _get_candidate_model(self, candidate: Candidate) -> bytes:
        """The result is empty if the archived model was lost in a corrupt store."""
        key = layout.MODEL_PREFIX + candidate.version.model_hash
        return candidate.model or self._read_value(key) or b""

    def _read_chain(self, cluster_id: str, rounds: BitMap) -> Iterator[ArchivedVersion]:
        """A round whose rows are missing leaves the index, so that a replica pulls it again."""
        for round_number in rounds & self.rounds.get(cluster_id, BitMap()):
            key = self._index.get_number(cluster_id, round_number), cluster_id
            if archived := layout.read_version(self._read_value, key, includes_model=True):
                yield archived
            else:
                self._index.remove_round(cluster_id, round_number)

    def _read_value(self, key: bytes) -> bytes | None:
        rows = self._unwritten_rows
        return rows[key] if key in rows else self._store.read_value(key)
