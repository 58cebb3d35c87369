"""Measures whether this process is starved of CPU time. The caller supplies all clocks.

Time is *lost* while the process has work, or a timer is due, and it uses no CPU time. So a pause
or a CPU quota loses time, and a long computation does not. Lost time in which the process is not
in the kernel's run queue is a *pause*.
"""

import math
from collections import deque
from typing import NamedTuple

SAMPLE_SECONDS = 0.05
# The process is starved once it has lost this share of the window. Less would suspend nodes that
# run at half speed, which delay a round by less than the repair of the tree around them.
MAX_LOST_SHARE = 0.7
# A shorter pause costs a round less than that repair.
MIN_WINDOW_SECONDS = 1.0
# The window for losses other than pauses. On an evenly loaded machine, a process can share its core
# with many others for several seconds, while its peer has one to itself.
CONTENTION_WINDOW_SECONDS = 20.0
# It recovers after this time without loss, which doubles with each relapse within RELAPSE_SECONDS:
# a suspended node has little work, and may seem healthy for that reason alone.
MIN_RECOVERY_SECONDS = 0.5
RELAPSE_SECONDS = 60.0
# The resolution of CPU clocks and timers.
CLOCK_ERROR_SECONDS = 0.01
_MAX_INTERVAL_COUNT = round(CONTENTION_WINDOW_SECONDS / SAMPLE_SECONDS)

# The end time and the length of each.
_Intervals = deque[tuple[float, float]]


class ProcessClocks(NamedTuple):
    now: float
    cpu_seconds: float
    # The total wall time of the host's slices.
    busy_seconds: float
    # The total time in the kernel's run queue.
    queued_seconds: float


class StarvationDetector:
    def __init__(self) -> None:
        # While the process is starved, its lowest `cpu_share` since then, in tenths.
        self.starved_share: float | None = None
        # By time constant, moving averages of the share of its runnable time that the process ran.
        self._cpu_shares = {MIN_WINDOW_SECONDS: 1.0, CONTENTION_WINDOW_SECONDS / 2: 1.0}
        self._previous: ProcessClocks | None = None
        self._losses: _Intervals = deque(maxlen=_MAX_INTERVAL_COUNT)
        self._pauses: _Intervals = deque(maxlen=_MAX_INTERVAL_COUNT)
        self._recovery_seconds = MIN_RECOVERY_SECONDS
        self._loss_time = self._recovery_time = -math.inf

    @property
    def is_starved(self) -> bool:
        return self.starved_share is not None

    @property
    def cpu_share(self) -> float:
        return min(self._cpu_shares.values())

    def add_sample(
        self, clocks: ProcessClocks, window_seconds: float, *, skips_backoff: bool = False
    ) -> None:
        """Call this at least every SAMPLE_SECONDS; any longer interval counts as a late timer.

        With `skips_backoff`, earlier relapses do not delay the recovery.
        """
        recovery_seconds = MIN_RECOVERY_SECONDS if skips_backoff else self._recovery_seconds
        previous, self._previous, now = self._previous or clocks, clocks, clocks.now
        elapsed_seconds = now - previous.now
        runnable_seconds = max(
            elapsed_seconds - SAMPLE_SECONDS, clocks.busy_seconds - previous.busy_seconds
        )
        lost_seconds = max(0.0, runnable_seconds - (clocks.cpu_seconds - previous.cpu_seconds))
        if runnable_seconds > CLOCK_ERROR_SECONDS:
            for seconds, share in self._cpu_shares.items():
                weight = min(1.0, runnable_seconds / seconds)
                self._cpu_shares[seconds] += weight * (1 - lost_seconds / runnable_seconds - share)
        paused_seconds = lost_seconds - (clocks.queued_seconds - previous.queued_seconds)
        if paused_seconds > max(CLOCK_ERROR_SECONDS, elapsed_seconds / 2):
            self._pauses.append((now, paused_seconds))
        if lost_seconds > max(CLOCK_ERROR_SECONDS, elapsed_seconds / 2):
            self._add_loss(now, lost_seconds, max(window_seconds, MIN_WINDOW_SECONDS))
        elif self.is_starved and now - self._loss_time >= recovery_seconds:
            self.starved_share, self._recovery_time = None, now
            self._losses.clear()
            self._pauses.clear()
        if self.starved_share is not None:
            self.starved_share = min(self.starved_share, round(self.cpu_share, 1))

    def _add_loss(self, now: float, lost_seconds: float, window_seconds: float) -> None:
        self._losses.append((now, lost_seconds))
        if self.is_starved:
            if _measure_share(self._losses, now, MIN_RECOVERY_SECONDS) > 1 / 2:
                self._loss_time = now
            return
        paused_share = _measure_share(self._pauses, now, window_seconds)
        lost_share = _measure_share(self._losses, now, CONTENTION_WINDOW_SECONDS)
        if max(paused_share, lost_share) >= MAX_LOST_SHARE:
            self.starved_share, self._loss_time = 1.0, now
            is_relapse = now - self._recovery_time < RELAPSE_SECONDS
            doubled_seconds = min(2 * self._recovery_seconds, RELAPSE_SECONDS)
            self._recovery_seconds = doubled_seconds if is_relapse else MIN_RECOVERY_SECONDS


def _measure_share(intervals: _Intervals, now: float, window_seconds: float) -> float:
    start_time = now - window_seconds
    parts = (min(seconds, end_time - start_time) for end_time, seconds in intervals)
    return sum(seconds for seconds in parts if seconds > 0) / window_seconds
