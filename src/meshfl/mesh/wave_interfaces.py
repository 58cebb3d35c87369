"""What meshfl.mesh.waves needs from a device's task, from the root and from the link monitor."""

from collections.abc import Sequence
from typing import Protocol

from meshfl.protocol.answers import Answer
from meshfl.protocol.mesh_messages import Beacon, Reply


class WaveContent(Protocol):
    """One device's part in one wave. Only an answer that `may_repeat` reaches two parents."""

    def add_answer(self, child: int, answer: Answer) -> None: ...

    def take_partial_answers(self, child: int, last: Answer, subtree_size: int) -> Sequence[Answer]:
        """Return what to send ahead, now that `child` has sent `last` and more is pending."""

    def take_overdue_answers(self) -> Sequence[Answer]:
        """Return what may end a late wave without the pending children."""

    def take_final_answers(self) -> Sequence[Answer]:
        """Return the rest, in at least one answer. Late answers can cause another call."""

    def may_repeat(self, answer: Answer) -> bool:
        """Return whether `answer` is harmless if it reaches the root twice."""

    def get_write_wait_seconds(self) -> float:
        """Return how long a flush waits for a pending write; 0 without one."""

    def take_answer(self) -> Answer:
        """Return the rest in one answer, for the root."""


class RootListener(Protocol):
    def handle_progress(self, is_complete: bool) -> None: ...

    def handle_wake(self) -> None: ...

    def handle_round_request(self, head_epoch: int) -> None: ...


class Monitor(Protocol):
    def send_reply(self, reply: Reply) -> None: ...

    def get_hold_seconds(self, subtree: Beacon | Reply) -> float: ...

    def count_stalled_devices(self) -> int: ...

    def handle_final_reply(self, child: int) -> None: ...

    def update_watches(self) -> None:
        """The neighbors that the device waits for have changed."""
