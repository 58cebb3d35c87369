"""The tasks of the waves that gather votes."""

from collections.abc import Sequence
from typing import ClassVar

from meshfl.consensus.promises import merge_votes
from meshfl.device.replica import Replica
from meshfl.device.tasks.base import (
    ANSWER_TAKEN,
    ANSWERING_STATES,
    TRANSITIONS,
    RequestT,
    WaveTask,
)
from meshfl.mesh.waves import Waves
from meshfl.protocol.answers import Answer, CensusAnswer, ProposeAnswer, VoteAnswer
from meshfl.protocol.effects import Port
from meshfl.protocol.round_messages import Census, Collect, Propose
from meshfl.protocol.votes import Votes

# A large subtree forwards its votes in this many batches. The root then has a majority before the
# deepest devices answer, and the last reply is small. A smaller batch is not worth its packet.
VOTE_BATCH_COUNT = 6
MIN_VOTE_BATCH = 500


class VotingTask(WaveTask[RequestT]):
    __slots__ = ("_own_vote", "_port", "_vote_count", "_vote_parts")
    answer_type: ClassVar[type[VoteAnswer]]

    def __init__(self, request: RequestT, port: Port, waves: Waves, replica: Replica) -> None:
        super().__init__(request, waves, replica)
        self._port = port
        self._own_vote: Votes | None = None
        # The votes that were not yet forwarded, each with its child.
        self._vote_parts: tuple[tuple[int, Votes], ...] = ()
        self._vote_count = 0

    def add_answer(self, child: int, answer: Answer) -> None:
        if not isinstance(answer, self.answer_type):
            raise self._build_type_error(answer)
        if answer.votes is not None:
            self._vote_parts += ((child, answer.votes),)
            self._vote_count += answer.votes.count

    def peek_votes(self) -> Votes:
        """Return the merge of the children's votes, without taking them."""
        return merge_votes(votes for _, votes in self._vote_parts)

    def take_partial_answers(
        self, last: Answer, is_only_pending_child: bool, subtree_size: int
    ) -> Sequence[Answer]:
        if self._vote_count < max(MIN_VOTE_BATCH, subtree_size // VOTE_BATCH_COUNT):
            return ()
        return (self.answer_type(votes=self._take_votes()),)

    def take_answer(self) -> Answer:
        if self._state in ANSWERING_STATES:
            self._own_vote = self._replica.vote
        self._state = TRANSITIONS[self._state, ANSWER_TAKEN]
        return self.answer_type(votes=self._take_votes())

    def _advance_work(self) -> bool:
        return self._replica.vote is not None or self._port.is_storage_failing()

    def _take_votes(self) -> Votes | None:
        is_collect = type(self.request) is Collect
        votes = self._replica.merge_votes(self._vote_parts, self._own_vote, is_collect)
        self._own_vote, self._vote_parts, self._vote_count = None, (), 0
        return votes


class CensusTask(VotingTask[Census]):
    __slots__ = ()
    answer_type = CensusAnswer

    def _apply_request(self) -> bool:
        self._replica.poll(self.request.header.head_epoch)
        return True


class ProposeTask(VotingTask[Propose]):
    __slots__ = ()
    answer_type = ProposeAnswer

    def _apply_request(self) -> bool:
        request = self.request
        self._replica.accept(request.header.head_epoch, request.ballot, request.bundle)
        return True
