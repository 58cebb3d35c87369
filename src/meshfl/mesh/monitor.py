"""Decides which field links to probe, and how often, so that silent failures are found.

A device watches only a neighbor that it waits for. In a pause between rounds it watches none, and
shortly before the pause ends it checks in with its parent, so that all repairs run in parallel.
"""

import math
from collections.abc import Callable
from functools import partial

from meshfl.mesh.waves import Waves
from meshfl.protocol.effects import Port

# A parent probes a pending child at this interval, since its death stalls the whole wave.
PENDING_INTERVAL_SECONDS = 6.0
# Between waves, a child probes its parent every LEAF_INTERVAL_SECONDS / sqrt(subtree size). For a
# fixed number of probes in the fleet, the square root minimizes the mean delay of a device.
LEAF_INTERVAL_SECONDS = 240.0
# The other end of a link waits this much longer, so it hears those probes and sends none itself.
PASSIVE_FACTOR = 1.5
# Time for the link layer to give up on a dead parent, and for the repair.
CHECK_IN_LEAD_SECONDS = 45.0
# A parent leaves its children this long to check in before it probes them.
CHECK_IN_GRACE_SECONDS = 8.0


def compute_poll_interval(device_count: int) -> float:
    return max(PENDING_INTERVAL_SECONDS, LEAF_INTERVAL_SECONDS / math.sqrt(device_count))


class LinkMonitor:
    __slots__ = (
        "_intervals",
        "_on_check_in",
        "_pause_count",
        "_port",
        "_watches_children",
        "_watches_parent",
        "_waves",
    )

    def __init__(self, port: Port, waves: Waves, on_check_in: Callable[[], None]) -> None:
        self._port = port
        self._waves = waves
        self._on_check_in = on_check_in
        self._intervals: dict[int, float] = {}
        self._pause_count = 0
        self._watches_parent = self._watches_children = True
        waves.on_change = self.update_watches

    def expect_pause(self, pause_seconds: float) -> None:
        """The next wave is due `pause_seconds` after the one that is arriving."""
        self._pause_count += 1
        delay_seconds = pause_seconds - CHECK_IN_LEAD_SECONDS
        self._watches_parent = self._watches_children = delay_seconds <= 0
        if delay_seconds > 0:
            self._port.call_later(delay_seconds, partial(self._check_in, self._pause_count))

    def update_watches(self) -> None:
        waves = self._waves
        intervals = {}
        device_count = 1
        for child, subtree in waves.children.items():
            device_count += subtree.device_count
            if self._watches_children:
                intervals[child] = PASSIVE_FACTOR * compute_poll_interval(subtree.device_count)
        for child in waves.pending:
            if child >= 0:
                intervals[child] = PENDING_INTERVAL_SECONDS
        if waves.parent >= 0 and waves.is_open:
            intervals[waves.parent] = PASSIVE_FACTOR * PENDING_INTERVAL_SECONDS
        elif waves.parent >= 0 and self._watches_parent:
            intervals[waves.parent] = compute_poll_interval(device_count)
        former_intervals, self._intervals = self._intervals, intervals
        for neighbor in former_intervals | intervals:
            if intervals.get(neighbor) != former_intervals.get(neighbor):
                self._port.watch_link(neighbor, intervals.get(neighbor))

    def _check_in(self, pause_count: int) -> None:
        if pause_count == self._pause_count:
            self._watches_parent = True
            self._port.probe_link(self._waves.parent)
            self.update_watches()
            self._on_check_in()
            for child in self._waves.children:
                self._intervals[child] = CHECK_IN_GRACE_SECONDS
                self._port.watch_link(child, CHECK_IN_GRACE_SECONDS)
            end_check_in = partial(self._end_check_in, pause_count)
            self._port.call_later(CHECK_IN_GRACE_SECONDS + 0.01, end_check_in)

    def _end_check_in(self, pause_count: int) -> None:
        if pause_count == self._pause_count:
            self._watches_children = True
            self.update_watches()
