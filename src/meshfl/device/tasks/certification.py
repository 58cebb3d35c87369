"""The task of the certification wave: as a named witness, store a version and keep it for good."""

from meshfl.device.replica import Replica
from meshfl.device.tasks.base import ANSWER_TAKEN, ANSWERING_STATES, TRANSITIONS, WaveTask
from meshfl.mesh.waves import Waves
from meshfl.protocol.answers import Answer, CertificationAnswer, Witness
from meshfl.protocol.effects import Port
from meshfl.protocol.round_messages import Certification
from meshfl.rounds.models import ModelCache


class CertificationTask(WaveTask[Certification]):
    __slots__ = ("_device_id", "_failure_domain", "_model_hashes", "_models", "_port", "_witnesses")

    def __init__(
        self,
        request: Certification,
        port: Port,
        waves: Waves,
        replica: Replica,
        models: ModelCache,
        device_id: str,
        failure_domain: int,
    ) -> None:
        super().__init__(request, waves, replica)
        self._port = port
        self._models = models
        self._device_id = device_id
        self._failure_domain = failure_domain
        # By cluster index, the heads for which this device is named.
        self._model_hashes: dict[int, bytes] = {}
        self._witnesses: tuple[tuple[int, Witness], ...] = ()

    def add_answer(self, child: int, answer: Answer) -> None:
        if type(answer) is not CertificationAnswer:
            raise self._build_type_error(answer)
        self._witnesses += answer.witnesses

    def take_answer(self) -> CertificationAnswer:
        witnesses, self._witnesses = self._witnesses, ()
        durable = self._replica.durable
        if self._state in ANSWERING_STATES and durable.head.hash == self.request.header.head_hash:
            kept_hashes = durable.witnessed_hashes or ()
            own_index = durable.head.cluster_indexes.get(durable.cluster_id or "")
            witnesses += tuple(
                (index, Witness(self._device_id, self._failure_domain, index == own_index))
                for index, model_hash in self._model_hashes.items()
                if model_hash in kept_hashes
            )
        self._state = TRANSITIONS[self._state, ANSWER_TAKEN]
        return CertificationAnswer(witnesses)

    def _apply_request(self) -> bool:
        head = self._replica.head
        self._model_hashes = {
            cluster_index: entry.head.model_hash
            for cluster_index, entry in enumerate(head.record.clusters)
            if (cluster_index, self._device_id) in self.request.witnesses
        }
        if self._model_hashes and head.hash == self.request.header.head_hash:
            self._models.witness_models(self._model_hashes.values())
            self._replica.persist_state()
        return True

    def _advance_work(self) -> bool:
        return not self._model_hashes or self._replica.is_durable or self._port.is_storage_failing()
