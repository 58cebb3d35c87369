"""The task of the validation wave: fetch the models, store them, and score the own cluster's."""

from itertools import chain

from meshfl.archive.wire.reports import VersionHolder
from meshfl.device.tasks.base import ANSWERED, ANSWERING_STATES, WaveTask
from meshfl.protocol.answers import Answer, ValidationAnswer, ValidationResult
from meshfl.protocol.caches import ROUND_CACHES
from meshfl.protocol.draws import draw_integer
from meshfl.protocol.effects import ScoreJob
from meshfl.protocol.records import Epoch, Version
from meshfl.protocol.round_messages import Validation, ValidationGroup
from meshfl.protocol.wire import MAX_CLUSTER_COUNT
from meshfl.protocol.workload import JobError
from meshfl.rounds.validation import merge_validation_results


@ROUND_CACHES.cache_results(4 * MAX_CLUSTER_COUNT)
def _list_next_versions(
    epoch: Epoch, number_step: int, cluster_index: int, model_hashes: tuple[bytes, ...]
) -> tuple[Version, ...]:
    parent, number = epoch.record.clusters[cluster_index].head, epoch.number + number_step
    return tuple(parent.build_next_version(number, model_hash) for model_hash in model_hashes)


class ValidationTask(WaveTask[Validation]):
    is_scoring: bool = False
    losses: tuple[float, ...] | JobError = ()
    results: tuple[ValidationResult, ...] = ()

    def add_answer(self, child: int, answer: Answer) -> None:
        if type(answer) is not ValidationAnswer:
            raise self._build_type_error(answer)
        self.results += answer.results

    def take_final_answers(self) -> tuple[ValidationAnswer]:
        head_hash = self.request.header.head_hash
        is_current = self.replica.durable.head.hash == self.replica.head.hash == head_hash
        if self.state in ANSWERING_STATES and is_current:
            self._add_own_results()
        self.state = ANSWERED
        results, self.results = self.results, ()
        return (ValidationAnswer(merge_validation_results(results)),)

    def _apply_request(self) -> bool:
        groups, participant, replica = self.request.groups, self.participant, self.replica
        models, membership = participant.models, participant.membership
        if models.requests and any(models.requests.keys() & g.model_hashes for g in groups):
            return False
        draw = draw_integer(participant.port.index, replica.head.number)
        for group in groups:
            models.pin_models(group.model_hashes)
            is_drawn = group.score_stride and draw % group.score_stride == 0
            is_member = group.cluster_index == membership.cluster_index
            if is_drawn and is_member and replica.is_confirmed and not membership.is_learner:
                scored = tuple(filter(None, map(models.get_model, group.model_hashes)))
                self.is_scoring = len(scored) == len(group.model_hashes)
                if self.is_scoring:
                    self._follow_policy()
                    participant.port.submit_job(ScoreJob(scored), self._handle_losses)
        if replica.head.hash == self.request.header.head_hash:
            for version in chain.from_iterable(map(self._list_versions, groups)):
                if model := models.models.get(version.model_hash):
                    participant.platform.archive.add_candidate(
                        replica.head, version, model, participant.device_id
                    )
        replica.persist_state()
        return True

    def _list_versions(self, group: ValidationGroup) -> tuple[Version, ...]:
        """Return the versions that the next record may make of the models of `group`."""
        return _list_next_versions(
            self.replica.head, self.request.number_step, group.cluster_index, group.model_hashes
        )

    def _follow_policy(self) -> None:
        """The host does so once the head is durable, which a validation does not wait for."""
        platform = self.participant.platform
        platform.apply_policy(platform, self.replica.head.record.policy)

    def _advance_work(self) -> bool:
        if self.replica.is_durable:
            return not self.is_scoring
        return self.participant.port.is_storage_failing()

    def _handle_losses(self, losses: tuple[float, ...] | JobError | None) -> None:
        if self.waves.content is self:
            self.is_scoring, self.losses = False, () if losses is None else losses
            self.resume()

    def _add_own_results(self) -> None:
        durable, platform = self.replica.durable, self.participant.platform
        archive, device_id = platform.archive, self.participant.device_id
        stored = {model.hash for model in durable.models}
        own_index = durable.head.cluster_indexes.get(self.replica.voting_cluster_id or "")
        for group in self.request.groups:
            is_stored = stored.issuperset(group.model_hashes)
            if is_stored and all(map(archive.is_candidate_durable, self._list_versions(group))):
                is_member = group.cluster_index == own_index
                outcome = self.losses if is_member else None
                losses = outcome if isinstance(outcome, tuple) else ()
                result = ValidationResult(
                    group.cluster_index,
                    (VersionHolder(device_id, platform.location, is_member),),
                    scored_count=int(bool(losses)),
                    loss_sums=losses,
                    failed_count=int(isinstance(outcome, JobError)),
                )
                self.results += (result,)
