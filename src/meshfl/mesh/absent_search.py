"""Contacts the neighbors that a census lists as absent, during the pause that follows it.

On field links, two trees may share only links that were never used, and nothing else probes those.
"""

from collections.abc import Callable
from functools import partial

from meshfl.mesh.backoff import Backoff
from meshfl.mesh.monitor import MAX_POLL_SECONDS, LinkMonitor
from meshfl.mesh.neighbors import CANDIDATE_BATCH_SIZE

# Exceeds the first 3 pauses of a root without a quorum, in which ordinary elections end.
MIN_BATCH_DELAY_SECONDS = 10.0


class AbsentSearch:
    """A pass contacts each neighbor once, in batches. Their delay backs off with each pass.

    Lasts until the device sees a quorum, so a census or a change of tree only interrupts a pass.
    """

    __slots__ = ("_backoff", "_contacted", "_monitor")

    def __init__(self, monitor: LinkMonitor) -> None:
        self._monitor = monitor
        self._backoff = Backoff(MIN_BATCH_DELAY_SECONDS)
        # In the current pass.
        self._contacted: set[int] = set()

    def schedule_batch(self, absent: list[int], contact: Callable[[int], None]) -> None:
        """Further batches follow until the next wave."""
        if self._contacted.issuperset(absent):
            self._contacted.clear()
            self._backoff.take_delay(MAX_POLL_SECONDS)
        contact_batch = partial(self._contact_batch, absent, contact)
        self._monitor.call_in_pause(self._backoff.delay_seconds, contact_batch)

    def _contact_batch(self, absent: list[int], contact: Callable[[int], None]) -> None:
        remaining = [neighbor for neighbor in absent if neighbor not in self._contacted]
        for neighbor in remaining[:CANDIDATE_BATCH_SIZE]:
            self._contacted.add(neighbor)
            contact(neighbor)
        self.schedule_batch(absent, contact)
