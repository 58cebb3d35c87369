"""The devices of a host that an exception has stopped, and when each restarts."""

import math
from typing import NamedTuple

from meshfl.protocol.workload import describe_error

# The delay doubles with each failure that follows a restart within BACKOFF_RESET_SECONDS.
MIN_RESTART_DELAY_SECONDS = 0.1
MAX_RESTART_DELAY_SECONDS = 60.0
BACKOFF_RESET_SECONDS = 600.0


class Backoff(NamedTuple):
    delay_seconds: float
    restart_time: float


class DeviceFailures:
    def __init__(self) -> None:
        self.error_count = 0
        self.next_restart_time = math.inf
        # By index, why the device is stopped.
        self.reasons: dict[int, str] = {}
        self._backoffs: dict[int, Backoff] = {}
        self._restarting: set[int] = set()

    def schedule_restart(self, index: int, error: Exception, trigger: str, now: float) -> None:
        """`trigger` names the event whose handler raised `error`."""
        delay_seconds, previous = MIN_RESTART_DELAY_SECONDS, self._backoffs.get(index)
        if previous and now - previous.restart_time < BACKOFF_RESET_SECONDS:
            delay_seconds = min(2 * previous.delay_seconds, MAX_RESTART_DELAY_SECONDS)
        self.error_count += 1
        self.reasons[index] = (
            f"internal error while handling {trigger}: {describe_error(error)}; "
            f"restarting after {delay_seconds:g} s"
        )
        self._backoffs[index] = Backoff(delay_seconds, now + delay_seconds)
        self._restarting.add(index)
        self.next_restart_time = min(self.next_restart_time, now + delay_seconds)

    def take_due_restarts(self, now: float) -> list[int]:
        times = {index: self._backoffs[index].restart_time for index in self._restarting}
        self._restarting = {index for index, time in times.items() if time > now}
        self.next_restart_time = min(map(times.__getitem__, self._restarting), default=math.inf)
        return sorted(times.keys() - self._restarting)

    def cancel_restart(self, index: int) -> None:
        if index in self._restarting:
            self.clear_failure(index)

    def clear_failure(self, index: int) -> None:
        """The device's backoff stays."""
        self.reasons.pop(index, None)
        self._restarting.discard(index)
