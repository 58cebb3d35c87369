"""Replay of the readings beyond the training range, paced by rounds."""

from collections.abc import Callable

from meshfl.protocol.records import Epoch


class Replay:
    """Calls `reveal_steps` (of a ReadingBuffer) for `steps_per_round` steps after each round.

    The position follows the epoch number, so a restarted or reconnected node catches up.
    """

    def __init__(self, reveal_steps: Callable[[int], object], steps_per_round: int) -> None:
        self._reveal_steps = reveal_steps
        self._steps_per_round = steps_per_round
        self._revealed_count = 0

    def advance(self, newest_epoch: Epoch) -> int | None:
        """Return the total of revealed steps if it has grown."""
        # Epoch 1 commits the partition and no round.
        round_count = newest_epoch.record.ancestor_count - 1
        due_count = round_count * self._steps_per_round
        if due_count > self._revealed_count:
            self._reveal_steps(due_count - self._revealed_count)
            self._revealed_count = due_count
            return due_count
        return None
