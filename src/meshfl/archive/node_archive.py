"""The saved versions and the candidates on one node's disk.

Each change is written no later than the next state that a device persists. A candidate's deletion
and its saved version are in one batch, and no saved version is ever deleted.
"""

from collections.abc import Iterable, Iterator, Mapping

from msgspec import msgpack
from pyroaring import BitMap

from meshfl.archive import layout
from meshfl.archive.chain_index import ChainIndex
from meshfl.archive.holder_rule import (
    Candidate,
    Outcome,
    judge_by_epoch,
    judge_by_version,
    list_deciding_rounds,
)
from meshfl.archive.wire.messages import ArchivedVersion, VersionQuery
from meshfl.archive.wire.round_coverage import RoundCoverage, decode_rounds
from meshfl.protocol.durable import DurableState
from meshfl.protocol.records import Epoch, Model, Version
from meshfl.protocol.store import Store


class NodeArchive:
    """Implements meshfl.archive.wire.messages.Archive."""

    def __init__(self, store: Store, location: int, device_id: str) -> None:
        """`device_id` is a device of the node at `location`."""
        self._store = store
        self._location, self._device_id = location, device_id
        # Every batch repeats these until one succeeds. The index already counts them.
        self._unwritten_rows: dict[bytes, bytes | None] = {}
        self._rows_in_flight: dict[bytes, bytes | None] = {}
        self._index = ChainIndex(store, self._unwritten_rows, device_id)
        self._candidates = {c.version: c for c in layout.list_candidates(store)}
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

    def list_candidates(self) -> list[Version]:
        return list(self._candidates)

    def add_candidate(self, base: Epoch, version: Version, model: Model, device_id: str) -> None:
        if version in self._candidates:
            return
        parent = base.get_head(version.cluster_id)
        is_archived = parent.model_hash == model.hash and self.is_newest_saved(parent)
        data = b"" if is_archived else model.data
        candidate = Candidate(version, base.number, base.hash, device_id, data)
        self._candidates[version] = candidate
        self._unwritten_rows[layout.build_candidate_key(version)] = msgpack.encode(candidate)

    def is_candidate_durable(self, version: Version) -> bool:
        is_unwritten = layout.build_candidate_key(version) in self._unwritten_rows
        return version in self._candidates and not is_unwritten

    def is_newest_saved(self, version: Version) -> bool:
        """Return whether `version` is the newest of its chain that this boot has saved."""
        return self._newest_versions.get(version.cluster_id) == version

    def add_commit(self, state: DurableState, *, keeps_all: bool) -> None:
        """Decide candidates by `state.head`, and save the heads that the node must keep.

        With `keeps_all`, the node also keeps those for which it is neither holder nor replica.
        Every node keeps a head without holders: an upgrade may have preceded its commit.
        """
        epoch = state.head
        replicated_ids = epoch.replicated_ids.get(self._location, ())
        for candidate in list(self._candidates.values()):
            version, outcome = candidate.version, judge_by_epoch(candidate, epoch)
            if outcome is Outcome.COMMITTED:
                is_holder = candidate.device_id in epoch.chains[version.cluster_id].holders
                if is_holder or keeps_all or version.cluster_id in replicated_ids:
                    self._save_head(epoch, version, self._get_candidate_model(candidate))
            if outcome is not Outcome.UNDECIDED:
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
                if version.round == self.rounds[version.cluster_id].max():
                    self._newest_versions[version.cluster_id] = version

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
            key
            for cluster_id in self.rounds
            if query.cluster_id in (None, cluster_id)
            for key in layout.list_newest_keys(
                self._store, cluster_id, query.min_version, query.max_version, query.max_count
            )
        )
        versions = (
            layout.read_version(self._read_value, key, includes_model=query.includes_model)
            for key in keys
        )
        return tuple(filter(None, versions))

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
