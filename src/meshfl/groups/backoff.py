"""Spaces the repetitions of a request by 1, 2, 4 and more epochs."""

from dataclasses import dataclass


@dataclass
class EpochBackoff:
    due_number: int = 0
    delay: int = 1

    def record_attempt(self, epoch_number: int, max_delay: int) -> None:
        self.due_number = epoch_number + min(self.delay, max_delay)
        self.delay = min(2 * self.delay, max_delay)
