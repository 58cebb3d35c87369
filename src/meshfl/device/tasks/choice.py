"""The task of the wave in which each device chooses its cluster in a planned partition."""

from collections.abc import Sequence

from meshfl.device.tasks.base import ANSWER_TAKEN, ANSWERING_STATES, TRANSITIONS, WaveTask
from meshfl.membership.choices import build_choice, merge_choices
from meshfl.membership.membership import Membership
from meshfl.membership.partition_ids import compute_partition_id
from meshfl.membership.wire.messages import ChoiceRequest
from meshfl.membership.wire.reports import ChoiceAnswer
from meshfl.protocol.answers import Answer
from meshfl.protocol.history import ClusterChoice


class ChoiceTask(WaveTask[ChoiceRequest], kw_only=True):
    has_work = False
    membership: Membership
    is_first_wave: bool
    # The answers that were not yet forwarded.
    parts: tuple[ChoiceAnswer, ...] = ()

    def add_answer(self, child: int, answer: Answer) -> None:
        if type(answer) is not ChoiceAnswer:
            raise self._build_type_error(answer)
        self.parts += (answer,)

    def may_repeat(self, answer: Answer) -> bool:
        return not self.request.is_anonymous

    def take_final_answers(self) -> Sequence[Answer]:
        self.replica.freshness.set_deferring(False)
        parts, self.parts, head = self.parts, (), self.replica.head
        may_answer = self.state in ANSWERING_STATES and head.hash == self.request.header.head_hash
        self.state = TRANSITIONS[self.state, ANSWER_TAKEN]
        if may_answer and (
            own := build_choice(self.membership, self.request, head, self.is_first_wave)
        ):
            parts += (own,)
            cluster_index = self.membership.choose_cluster(
                head, partition := self.request.partition
            )
            self.port.record(ClusterChoice(compute_partition_id(partition).hex(), cluster_index))
        return (merge_choices(parts, self.port.has_field_links),)

    def _apply_request(self) -> bool:
        return True
