"""Decides which rounds wait for a slow custom model's queued updates; see Flush.awaits_writes.

A round that waits cannot show whether it had to. So after a round without enough updates, only the
next one waits, and twice as many after each further such round.
"""


class JobWait:
    __slots__ = ("_remaining_count", "_round_count")

    def __init__(self) -> None:
        # The rounds of the newest wait, and those of them that are still to come.
        self._round_count = self._remaining_count = 0

    @property
    def is_active(self) -> bool:
        return self._remaining_count > 0

    def add_round(self, is_flushed: bool, lacks_updates: bool) -> None:
        """`is_flushed` is whether the collect wave of a custom model has reached its timeout."""
        if is_flushed and self.is_active:
            self._remaining_count -= 1
        elif is_flushed and lacks_updates:
            self._round_count = self._remaining_count = max(1, 2 * self._round_count)
        else:
            self._round_count = self._remaining_count = 0
