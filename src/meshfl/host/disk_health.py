"""Decides from the outcome and duration of a host's writes whether waves wait for its disk."""

import math
from collections.abc import Callable

from meshfl.protocol.votes import (
    INITIAL_WRITE_TIMEOUT_MILLISECONDS,
    MAX_RAISED_WRITE_TIMEOUT_MILLISECONDS,
)

# Slowness is reported in the status only after this long, so that one slow fsync raises no alert.
REPORT_DELAY_SECONDS = 2.0
# A failing disk is probed after this long without a write, since only a write shows its recovery.
PROBE_DELAY_SECONDS = 2.0
# A slow disk asks for a timeout of at least this many times its recent write duration.
TIMEOUT_MARGIN = 1.5


class DiskHealth:
    def __init__(self) -> None:
        # Set by the proposer for each epoch.
        self.timeout_seconds = INITIAL_WRITE_TIMEOUT_MILLISECONDS / 1000
        # Writes fail or exceed the timeout.
        self.is_failing = False
        # Whether writes outside the group commit fail, such as those of readings. This is only
        # reported: the devices still vote.
        self.has_other_write_failure: Callable[[], bool] = lambda: False
        # The longer of the last and the current write, without the time in which the host was too
        # busy to see the result. This too affects only the report.
        self.get_write_seconds: Callable[[], float] = lambda: math.inf
        self._failing_since = 0.0
        self._has_write_failed = False
        # Of the write in flight.
        self._start_time = math.inf
        self._last_end_time = 0.0
        # Of the last two writes. If both were slow, no wave waits for the next one.
        self._durations = (0.0, 0.0)

    def start_write(self, now: float) -> None:
        self._start_time = now

    def finish_write(self, succeeded: bool, now: float) -> None:
        self._durations = (self._durations[1], now - self._start_time)
        self._has_write_failed, self._start_time = not succeeded, math.inf
        self._last_end_time = now

    def get_probe_time(self) -> float:
        """Return the time from which a write is due even if no state has changed."""
        needs_probe = self.is_failing and self._start_time == math.inf
        return self._last_end_time + PROBE_DELAY_SECONDS if needs_probe else math.inf

    def get_deadline(self) -> float:
        """Return the time by which check_failure must be called."""
        return math.inf if self.is_failing else self._start_time + self.timeout_seconds

    def check_failure(self, now: float) -> bool:
        """Update `is_failing`, and return whether it has just become true."""
        was_failing = self.is_failing
        self.is_failing = self._has_failure(now)
        if not was_failing:
            self._failing_since = now
        return self.is_failing and not was_failing

    def _has_failure(self, now: float) -> bool:
        return (
            self._has_write_failed
            or now >= self._start_time + self.timeout_seconds
            or self._durations[0] >= self.timeout_seconds <= self._durations[1]
        )

    def set_timeout(self, seconds: float, now: float) -> None:
        """A longer timeout applies to the wave that brings it, a shorter one at check_failure."""
        is_longer, self.timeout_seconds = seconds > self.timeout_seconds, seconds
        if is_longer and not self._has_failure(now):
            self.is_failing = False

    def estimate_timeout_milliseconds(self, now: float) -> int | None:
        """Return a timeout under which waves would wait for this disk; 0 if they already do.

        Only completed writes raise it, so it is None for a frozen disk, as for a full one.
        """
        if not self.is_failing:
            return 0
        # Powers of two leave a relay few distinct values to forward.
        exponent = int(1000 * TIMEOUT_MARGIN * max(self._durations)).bit_length()
        milliseconds = min(1 << exponent, MAX_RAISED_WRITE_TIMEOUT_MILLISECONDS)
        is_sufficient = 1000 * max(*self._durations, now - self._start_time) < milliseconds
        return milliseconds if is_sufficient and not self._has_write_failed else None

    def describe_problem(self, now: float) -> str | None:
        if self._has_write_failed or self.has_other_write_failure():
            return "the disk is full or failing: writes return an error"
        is_slow = self.is_failing and self.get_write_seconds() >= self.timeout_seconds
        if is_slow and now - self._failing_since >= REPORT_DELAY_SECONDS:
            return "the disk is slow or frozen: writes take longer than a round waits"
        return None
