"""The task of the validation wave: fetch the models, store them, and score the own cluster's."""

from meshfl.clustering.membership import Membership
from meshfl.device.replica import Replica
from meshfl.device.tasks.base import ANSWER_TAKEN, ANSWERING_STATES, TRANSITIONS, WaveTask
from meshfl.mesh.waves import Waves
from meshfl.protocol.answers import Answer, ValidationAnswer, ValidationResult, Witness
from meshfl.protocol.effects import Port, ScoreJob
from meshfl.protocol.round_messages import Validation
from meshfl.protocol.workload import JobError
from meshfl.rounds.comparison import is_sampled
from meshfl.rounds.models import ModelCache
from meshfl.rounds.validation import merge_validation_results


class ValidationTask(WaveTask[Validation]):
    __slots__ = (
        "_device_id",
        "_failure_domain",
        "_holder_children",
        "_is_scoring",
        "_losses",
        "_membership",
        "_models",
        "_port",
        "_results",
    )

    def __init__(
        self,
        request: Validation,
        port: Port,
        waves: Waves,
        replica: Replica,
        membership: Membership,
        models: ModelCache,
        device_id: str,
        failure_domain: int,
        holder_children: dict[str, int],
    ) -> None:
        """The task adds to `holder_children` the child that reported each possible witness."""
        super().__init__(request, waves, replica)
        self._port = port
        self._membership = membership
        self._models = models
        self._device_id = device_id
        self._failure_domain = failure_domain
        self._holder_children = holder_children
        self._is_scoring = False
        self._losses: tuple[float, ...] | JobError | None = None
        self._results: list[ValidationResult] = []

    def add_answer(self, child: int, answer: Answer) -> None:
        if type(answer) is not ValidationAnswer:
            raise self._build_type_error(answer)
        self._results += answer.results
        for result in answer.results:
            for witness in result.witnesses:
                self._holder_children[witness.device_id] = child

    def take_answer(self) -> ValidationAnswer:
        is_current = self._replica.durable.head.hash == self.request.header.head_hash
        if self._state in ANSWERING_STATES and is_current:
            self._add_own_results()
        self._state = TRANSITIONS[self._state, ANSWER_TAKEN]
        results, self._results = self._results, []
        return ValidationAnswer(merge_validation_results(results))

    def _apply_request(self) -> bool:
        groups, models, replica = self.request.groups, self._models, self._replica
        if any(key in models.requests for group in groups for key in group.model_hashes):
            return False
        for group in groups:
            models.pin_models(group.model_hashes)
            stride = group.score_stride
            is_drawn = stride and is_sampled(self._port.index, replica.head.number, stride)
            is_member = group.cluster_index == self._membership.cluster_index
            if is_drawn and is_member and replica.is_confirmed:
                scored = tuple(filter(None, map(models.get_model, group.model_hashes)))
                self._is_scoring = len(scored) == len(group.model_hashes)
                if self._is_scoring:
                    self._port.compute(ScoreJob(scored), self._handle_losses)
        replica.persist_state()
        return True

    def _advance_work(self) -> bool:
        if self._replica.is_durable:
            return not self._is_scoring
        return self._port.is_storage_failing()

    def _handle_losses(self, losses: tuple[float, ...] | JobError | None) -> None:
        if self._waves.content is self:
            self._is_scoring, self._losses = False, losses
            self.resume()

    def _add_own_results(self) -> None:
        durable = self._replica.durable
        stored = {model.hash for model in durable.models}
        own_index = durable.head.cluster_indexes.get(durable.cluster_id or "")
        for group in self.request.groups:
            if stored.issuperset(group.model_hashes):
                is_member = group.cluster_index == own_index
                outcome = self._losses if is_member else None
                losses = outcome if isinstance(outcome, tuple) else ()
                result = ValidationResult(
                    group.cluster_index,
                    (Witness(self._device_id, self._failure_domain, is_member),),
                    scored_count=int(bool(losses)),
                    loss_sums=losses,
                    failed_count=int(isinstance(outcome, JobError)),
                )
                self._results.append(result)
