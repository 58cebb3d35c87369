"""The states that a device's own answer passes through, in every wave.

CATCHING_UP   The device fetches the epoch and the models that the request names.
WORKING       It has applied the request, and waits for its write and its computations.
READY         It waits for its children. If it had given up on a slow write, and that brings its
              vote after all, it is WORKING again. Its vote would otherwise count without its work.
ANSWERED      Its answer has left. Later replies hold only answers of late children.

A timeout can take the answer in any state, so it is built when it leaves, and holds only what is
durable by then. The device calls `resume` after every event that can end a state.
"""

from abc import abstractmethod
from collections.abc import Sequence
from enum import IntEnum, auto
from typing import TYPE_CHECKING, Generic, TypeVar

from msgspec import Struct

from meshfl.device.replica import Replica
from meshfl.mesh.waves import Waves
from meshfl.protocol.answers import Answer
from meshfl.protocol.round_messages import Request

if TYPE_CHECKING:
    from meshfl.device.wave_participant import WaveParticipant


class TaskState(IntEnum):
    CATCHING_UP = auto()
    WORKING = auto()
    READY = auto()
    ANSWERED = auto()


CATCHING_UP, WORKING, READY, ANSWERED = TaskState
# The states in which the device has an answer of its own to add.
ANSWERING_STATES = (WORKING, READY)

RequestT = TypeVar("RequestT", bound=Request)


class WaveTask(Struct, Generic[RequestT], eq=False):
    """Implements mesh.wave_interfaces.WaveContent.

    Every device creates one per wave. As a Struct, it is created without a Python call, and its
    defaults are slots. A plain class with the same defaults makes an epoch 6% slower.
    """

    request: RequestT
    participant: "WaveParticipant"
    # Those of `participant`.
    waves: Waves
    replica: Replica
    state: TaskState = CATCHING_UP
    # The state became READY without the device's vote.
    is_vote_late: bool = False
    # In a census or collect wave, each child with each vote set that it sent. See inspection.relay.
    child_voters: tuple[tuple[int, bytes], ...] = ()

    def resume(self) -> None:
        replica, header = self.replica, self.request.header
        if self.state is CATCHING_UP:
            if replica.head.number < header.head_epoch or not self._apply_request():
                return
            self.state = WORKING
        elif self.state is not WORKING:
            if not (self.is_vote_late and self.state is READY and replica.vote is not None):
                return
            self.state, self.waves.is_own_answer_pending = WORKING, True
        # Otherwise the device is ahead of the proposer, and has no work.
        if replica.head.hash == header.head_hash:
            if replica.vote is None and not replica.is_durable:
                if not self.participant.port.is_storage_failing():
                    return
            elif not self._advance_work():
                return
        self.state, self.is_vote_late = READY, replica.vote is None
        self.waves.finish_own_answer()

    @abstractmethod
    def add_answer(self, child: int, answer: Answer) -> None:
        """Raise ValueError if `answer` is of another wave's type."""

    @abstractmethod
    def take_final_answers(self) -> Sequence[Answer]:
        """Return the merge of the device's own answer and of all that were not yet taken."""

    def take_partial_answers(self, child: int, last: Answer, subtree_size: int) -> Sequence[Answer]:
        return ()

    def take_overdue_answers(self) -> Sequence[Answer]:
        return ()

    def may_repeat(self, answer: Answer) -> bool:
        return False

    def get_write_wait_seconds(self) -> float:
        """The write timeout decides whether a disk is slow. A write can queue behind one other."""
        if self.replica.is_durable or self.participant.port.is_storage_failing():
            return 0.0
        return 2 * self.replica.options.write_timeout_milliseconds / 1000

    def take_answer(self) -> Answer:
        (answer,) = self.take_final_answers()
        return answer

    @abstractmethod
    def _apply_request(self) -> bool:
        """Change the device's state, or return False while something is being fetched."""

    def _advance_work(self) -> bool:
        """Start the work that has become possible, and return whether all has finished."""
        return True

    def _build_type_error(self, answer: Answer) -> ValueError:
        return ValueError(f"{type(answer).__name__} cannot answer {type(self.request).__name__}")
