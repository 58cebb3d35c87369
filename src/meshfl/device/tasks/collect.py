"""The task of the collect wave: promise, train, and sum the updates of each cluster.

Sums are the bulk of a round's bytes, so they leave as early as they can without leaving twice. A
relay forwards each cluster's sum when its last pending child has sent it. A member that has no
other member below it hands its update over to its parent before its children have answered.
"""

from collections.abc import Sequence

from meshfl.clustering.survey import Surveyor, merge_surveys
from meshfl.device.replica import Replica
from meshfl.device.tasks.base import ANSWER_TAKEN, ANSWERED, ANSWERING_STATES, TRANSITIONS
from meshfl.device.tasks.voting import MIN_VOTE_BATCH, VotingTask
from meshfl.mesh.waves import Waves
from meshfl.protocol.answers import Answer, ClusterSum, CollectAnswer, Survey
from meshfl.protocol.effects import Port
from meshfl.protocol.round_messages import Collect
from meshfl.protocol.wire import MAX_CLUSTER_COUNT, MAX_DOMAIN_COUNT
from meshfl.protocol.witness_filter import FILTER_BYTES
from meshfl.protocol.workload import Platform
from meshfl.rounds.restoration import ArchiveSearch
from meshfl.rounds.sums import merge_sums
from meshfl.rounds.trainer import Trainer


class CollectTask(VotingTask[Collect]):
    __slots__ = (
        "_domains",
        "_is_handed_over",
        "_platform",
        "_search",
        "_sums",
        "_surveyor",
        "_surveys",
        "_trainer",
        "_witness_filter",
        "member_counts",
    )
    answer_type = CollectAnswer

    def __init__(
        self,
        request: Collect,
        port: Port,
        waves: Waves,
        replica: Replica,
        trainer: Trainer,
        surveyor: Surveyor,
        search: ArchiveSearch,
        platform: Platform,
    ) -> None:
        super().__init__(request, port, waves, replica)
        self._trainer = trainer
        self._surveyor = surveyor
        self._search = search
        self._platform = platform
        self._witness_filter = platform.archive.witness_filters.get(search.device_id, 0)
        self._sums: dict[int, list[ClusterSum]] = {}
        self._domains: tuple[int, ...] = ()
        self._surveys: tuple[Survey, ...] = ()
        self._is_handed_over = False
        # By child and cluster index. They route the validations that follow.
        self.member_counts: dict[tuple[int, int], int] = {}

    def add_answer(self, child: int, answer: Answer) -> None:
        if type(answer) is not CollectAnswer:
            raise self._build_type_error(answer)
        if answer.votes is not None:
            super().add_answer(child, answer)
        for cluster_sum in answer.sums:
            self._sums.setdefault(cluster_sum.cluster_index, []).append(cluster_sum)
            key = child, cluster_sum.cluster_index
            self.member_counts[key] = self.member_counts.get(key, 0) + cluster_sum.member_count
        if not self._domains:
            self._domains = answer.domains
        elif answer.domains and answer.domains != self._domains:
            self._domains = tuple(dict.fromkeys(self._domains + answer.domains))[:MAX_DOMAIN_COUNT]
        if answer.survey is not None:
            self._surveys += (answer.survey,)
        if answer.witness_filter is not None:
            child_filter = int.from_bytes(answer.witness_filter[:FILTER_BYTES])
            self._witness_filter |= child_filter
            self._search.add_child_filter(child, child_filter)

    def take_partial_answers(
        self, last: Answer, is_only_pending_child: bool, subtree_size: int
    ) -> Sequence[Answer]:
        assert type(last) is CollectAnswer
        answers: list[Answer] = []
        if is_only_pending_child and last.sums and self._platform.settings.pipelined_waves:
            answers += map(CollectAnswer, zip(self._take_sums(last.sums[-1].cluster_index)))
        if self._vote_count >= MIN_VOTE_BATCH and not self.request.needs_summary:
            answers += super().take_partial_answers(last, is_only_pending_child, subtree_size)
        return answers

    def take_final_answers(self) -> Sequence[Answer]:
        sums = self._take_sums(MAX_CLUSTER_COUNT)
        if len(sums) > 1 and self._platform.settings.pipelined_waves:
            return *map(CollectAnswer, zip(sums[:-1])), self._take_remainder(sums[-1:])
        return (self._take_remainder(sums),)

    def take_answer(self) -> CollectAnswer:
        return self._take_remainder(self._take_sums(MAX_CLUSTER_COUNT))

    def _apply_request(self) -> bool:
        request = self.request
        self._replica.prepare(request.header.head_epoch, request.ballot, request.options)
        return True

    def _advance_work(self) -> bool:
        replica, request, trainer = self._replica, self.request, self._trainer
        if replica.vote is None:
            return self._port.is_storage_failing()
        if replica.vote.voters is None:
            return True
        cluster_id = replica.durable.cluster_id
        if cluster_id is None:
            return not request.needs_summary or self._surveyor.is_ready()
        if not trainer.advance_round(request, replica.head, cluster_id, replica):
            return False
        if self._waves.children and not self._vote_parts:
            cluster_index = replica.head.cluster_indexes[cluster_id]
            self._is_handed_over = trainer.hand_over_sum(request, replica.head, cluster_index)
        return True

    def _add_own_answer(self) -> None:
        replica, request = self._replica, self.request
        vote = self._own_vote = replica.vote if self._state in ANSWERING_STATES else None
        self._state = TRANSITIONS[self._state, ANSWER_TAKEN]
        head = replica.head
        if vote is None or vote.voters is None or head.hash != request.header.head_hash:
            return
        if self._platform.failure_domain not in self._domains:
            self._domains = (*self._domains, self._platform.failure_domain)[:MAX_DOMAIN_COUNT]
        cluster_id = replica.durable.cluster_id
        if cluster_id is not None and not self._is_handed_over:
            own_sum = self._trainer.build_sum(request, head.cluster_indexes[cluster_id])
            self._sums.setdefault(own_sum.cluster_index, []).append(own_sum)
        if survey := self._surveyor.build_survey(request, head, cluster_id is not None):
            self._surveys += (survey,)

    def _take_sums(self, max_cluster_index: int) -> tuple[ClusterSum, ...]:
        if self._state is not ANSWERED:
            self._add_own_answer()
        aggregation = self._platform.aggregation
        sums: tuple[ClusterSum, ...] = ()
        for cluster_index in sorted(self._sums):
            if cluster_index <= max_cluster_index:
                parts = self._sums.pop(cluster_index)
                sums += (parts[0] if len(parts) == 1 else merge_sums(parts, aggregation),)
        return sums

    def _take_remainder(self, sums: tuple[ClusterSum, ...]) -> CollectAnswer:
        survey = merge_surveys(self._surveys) if self._surveys else None
        self._surveys = ()
        witness_filter = (
            self._witness_filter.to_bytes(FILTER_BYTES) if self._witness_filter else None
        )
        return CollectAnswer(sums, self._take_votes(), self._domains, survey, witness_filter)
