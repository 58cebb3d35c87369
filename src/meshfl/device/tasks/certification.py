"""The task of the certification wave: as a named witness, store a version and keep it for good."""

from collections.abc import Iterator

from msgspec import field

from meshfl.archive.wire.messages import Archive, ArchivedVersion, Certification
from meshfl.archive.wire.reports import CertificationAnswer, Witness
from meshfl.device.tasks.base import ANSWER_TAKEN, ANSWERING_STATES, TRANSITIONS, WaveTask
from meshfl.protocol.answers import Answer
from meshfl.rounds.models import ModelCache


class CertificationTask(WaveTask[Certification], kw_only=True):
    models: ModelCache
    archive: Archive
    device_id: str
    location: int
    # By cluster index, the heads for which this device is named.
    model_hashes: dict[int, bytes] = field(default_factory=dict)
    witnesses: tuple[tuple[int, Witness], ...] = ()

    def add_answer(self, child: int, answer: Answer) -> None:
        if type(answer) is not CertificationAnswer:
            raise self._build_type_error(answer)
        self.witnesses += answer.witnesses

    def take_final_answers(self) -> tuple[CertificationAnswer]:
        witnesses, self.witnesses = self.witnesses, ()
        durable = self.replica.durable
        if self.state in ANSWERING_STATES and durable.head.hash == self.request.header.head_hash:
            kept_hashes = durable.witnessed_hashes or ()
            own_index = durable.head.cluster_indexes.get(self.replica.get_voting_cluster() or "")
            witnesses += tuple(
                (index, Witness(self.device_id, self.location, index == own_index, self.port.index))
                for index, model_hash in self.model_hashes.items()
                if model_hash in kept_hashes
            )
        self.state = TRANSITIONS[self.state, ANSWER_TAKEN]
        return (CertificationAnswer(witnesses),)

    def needs_commit_notice(self) -> bool:
        """On stream links, only members that have a model wait for the next wave's header."""
        epoch = self.replica.head
        return self.port.has_field_links or any(
            entry.head.version == epoch.number and entry.head.round == 1
            for entry in epoch.record.clusters
        )

    def _apply_request(self) -> bool:
        head = self.replica.head
        self.model_hashes = {
            cluster_index: entry.head.model_hash
            for cluster_index, entry in enumerate(head.record.clusters)
            if (cluster_index, self.device_id) in self.request.witnesses
        }
        if self.model_hashes and head.hash == self.request.header.head_hash:
            self.models.witness_models(self.model_hashes.values())
            self.archive.add_versions(self._list_named_versions())
            self.archive.set_witness_indexes(self.request.indexes)
            self.replica.persist_state()
        return True

    def _list_named_versions(self) -> Iterator[ArchivedVersion]:
        pairs = self.request.witnesses + self.request.other_witnesses
        for cluster_index, model_hash in self.model_hashes.items():
            if (model := self.models.get_model(model_hash)) is not None:
                entry = self.replica.head.record.clusters[cluster_index]
                named = sorted({device_id for index, device_id in pairs if index == cluster_index})
                yield ArchivedVersion(entry.head, (), entry.validation_loss, model, tuple(named))

    def _advance_work(self) -> bool:
        return not self.model_hashes or self.replica.is_durable or self.port.is_storage_failing()
