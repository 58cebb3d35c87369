"""Limits the censuses that an operator's failed queries start between rounds.

A query follows the routes of the newest wave, which may be 15 minutes old. A *recount* renews them:
one census finds the absent devices, the next searches for them, and further ones count the result
until the tree has stopped growing. For example, a dashboard that polls a dead region causes one
recount per round interval.
"""

import math

# Routes that are this new, or that a round renews this soon, are good enough.
MIN_GAP_SECONDS = 60.0
# A recount that finds nobody takes three censuses, which cost a radio device 1.5 kB.
BURST_COUNT, REFILL_SECONDS = 2, 900.0
# A query on field links ends after 300 s, so it must not wait for a slower recount.
MAX_SECONDS = 120.0


class Recount:
    def __init__(self, settling_seconds: float) -> None:
        """The devices that a search finds join within `settling_seconds`."""
        self._settling_seconds = settling_seconds
        self._end_time = -math.inf
        # When the token bucket is full again.
        self._full_time = -math.inf
        self._wave_count = 0
        # The time of the census that ends the recount, unless the tree grows.
        self.settled_time = math.inf

    @property
    def needs_search(self) -> bool:
        return self._wave_count == 1

    def is_running(self, now: float) -> bool:
        return now < self._end_time

    def try_start(self, now: float) -> bool:
        has_token = self._full_time - now <= (BURST_COUNT - 1) * REFILL_SECONDS
        if now < self._end_time + MIN_GAP_SECONDS or not has_token:
            return False
        self._end_time, self._wave_count, self.settled_time = now + MAX_SECONDS, 0, math.inf
        self._full_time = max(self._full_time, now) + REFILL_SECONDS
        return True

    def add_wave(self, now: float, *, has_grown: bool, is_last: bool) -> None:
        if not self.is_running(now):
            return
        self._wave_count += 1
        if self._wave_count == 2 or (has_grown and self._wave_count > 2):
            self.settled_time = now + self._settling_seconds
        if is_last or now >= self.settled_time:
            self._end_time = now
