"""The task of the wave in which each device chooses its cluster in a planned partition."""

from collections.abc import Sequence

from meshfl.consensus.promises import merge_votes
from meshfl.device.tasks.base import ANSWERED, ANSWERING_STATES, WaveTask
from meshfl.device.tasks.partial_answers import has_label_batch
from meshfl.membership.choices import build_choice
from meshfl.membership.wire.messages import ChoiceRequest
from meshfl.membership.wire.reports import ChoiceAnswer
from meshfl.protocol.answers import Answer
from meshfl.protocol.caches import ROUND_CACHES
from meshfl.protocol.history import ClusterChoice
from meshfl.protocol.index_sets import decode_indexes
from meshfl.protocol.records import compute_hash
from meshfl.protocol.votes import Votes
from meshfl.protocol.wire import MAX_CLUSTER_COUNT


@ROUND_CACHES.cache_results(MAX_CLUSTER_COUNT)
def _describe_choice(partition: bytes, cluster_index: int) -> ClusterChoice:
    return ClusterChoice(compute_hash(partition).hex(), cluster_index)


class ChoiceTask(WaveTask[ChoiceRequest]):
    # The choices that were not yet forwarded.
    parts: tuple[Votes, ...] = ()

    def add_answer(self, child: int, answer: Answer) -> None:
        if type(answer) is not ChoiceAnswer:
            raise self._build_type_error(answer)
        self.parts += (answer.votes,)

    def may_repeat(self, answer: Answer) -> bool:
        return True

    def take_partial_answers(self, child: int, last: Answer, subtree_size: int) -> Sequence[Answer]:
        is_due = self.waves.has_field_links and has_label_batch(self.parts)
        return (self._take_choices(),) if is_due else ()

    def take_final_answers(self) -> Sequence[Answer]:
        self.replica.freshness.set_deferring(False)
        head, request, membership = self.replica.head, self.request, self.participant.membership
        may_answer = self.state in ANSWERING_STATES and head.hash == request.header.head_hash
        may_answer &= self.participant.port.index not in decode_indexes(request.excluded)
        self.state = ANSWERED
        if may_answer and membership.is_signature_known:
            cluster_index = membership.choose_cluster(head, request.partition)
            self.parts += (build_choice(membership, head, request.partition, cluster_index),)
            self.participant.port.record_event(_describe_choice(request.partition, cluster_index))
        return (self._take_choices(),)

    def _take_choices(self) -> ChoiceAnswer:
        parts, self.parts = self.parts, ()
        if len(parts) == 1:
            return ChoiceAnswer(parts[0])
        return ChoiceAnswer(merge_votes(parts, self.waves.has_field_links))

    def _apply_request(self) -> bool:
        return True
