"""The propose wave in a tall tree on field links, where a majority need not wait for the leaves.

The devices at the sweep depth answer at once, without votes. Each relay above them forwards the
votes that it has as soon as all of its pending children have answered so. Ordinary batches and
replies go on, in case a dead relay delays the sweep or its votes are no majority.
"""

from collections.abc import Sequence
from typing import TYPE_CHECKING

from msgspec.structs import replace

from meshfl.device.tasks.base import ANSWERING_STATES
from meshfl.device.tasks.voting import ProposeTask
from meshfl.protocol.answers import Answer, ProposeAnswer
from meshfl.protocol.mesh_messages import Reply
from meshfl.protocol.round_messages import Propose

if TYPE_CHECKING:
    from meshfl.device.wave_participant import WaveParticipant

# This share of the height holds 62% of the devices on a line, and 60% in a square.
SWEEP_HEIGHT_SHARE = 0.62
# In a lower tree, a sweep gains under 2 s for its extra packet on each link that it uses.
MIN_SWEEP_HEIGHT = 25


class SweepTask(ProposeTask):
    swept_children: frozenset[int] = frozenset()
    has_swept: bool = False

    def add_answer(self, child: int, answer: Answer) -> None:
        super().add_answer(child, answer)
        if isinstance(answer, ProposeAnswer) and answer.is_sweep:
            self.swept_children |= {child}

    def take_partial_answers(self, child: int, last: Answer, subtree_size: int) -> Sequence[Answer]:
        waves = self.waves
        if self.has_swept or (waves.children.keys() & waves.pending) - self.swept_children:
            return super().take_partial_answers(child, last, subtree_size)
        self.has_swept = True
        # The final reply repeats this vote, which merging tolerates.
        own_vote = self.replica.vote if self.state in ANSWERING_STATES else None
        return (ProposeAnswer(self._take_votes(own_vote), is_sweep=True),)


def create_sweep_task(request: Propose, participant: "WaveParticipant") -> ProposeTask:
    """Return the device's task, which is an ordinary one outside the sweep depth."""
    depth, waves = request.sweep_depth, participant.waves
    if waves.position.is_root and participant.replica.is_confirmed:
        height = waves.measure_subtree()[1]
        depth = round(SWEEP_HEIGHT_SHARE * height) + 1 if height >= MIN_SWEEP_HEIGHT else 0
    if depth == 1 and waves.children:
        answer = ProposeAnswer(is_sweep=True)
        reply = Reply(request.header.wave_id, False, *waves.measure_subtree(), answer)
        participant.port.send(waves.position.parent, reply)
    if depth:
        request = replace(request, sweep_depth=depth - 1)
    task_type = SweepTask if depth > 1 else ProposeTask
    return task_type(request, participant, waves, participant.replica)
