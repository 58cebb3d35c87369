"""Detects a host whose event queues do not drain.

A host normally delivers all waiting messages before a timer, so that no timeout fires while its
answer is queued. An overloaded host gives timers and completions a share of every slice instead.
"""

import logging
from collections.abc import Iterable

from meshfl.protocol.settings import DeviceSpec

# The host is overloaded after MIN_BACKLOG_LIMIT + BACKLOG_LIMIT_PER_LINK * link_count consecutive
# events. journal/host-overload.md has the longest runs of healthy hosts.
MIN_BACKLOG_LIMIT = 16_000
BACKLOG_LIMIT_PER_LINK = 2
LOG_INTERVAL_SECONDS = 10.0

_logger = logging.getLogger(__name__)


class OverloadDetector:
    def __init__(self, specs: Iterable[DeviceSpec]) -> None:
        link_count = sum(len(spec.neighbors) for spec in specs)
        self.is_overloaded = False
        self._backlog_limit = MIN_BACKLOG_LIMIT + BACKLOG_LIMIT_PER_LINK * link_count
        self._event_count = 0
        self._log_time = 0.0

    def record_full_slice(self, event_count: int, queued_count: int, now: float) -> None:
        """Count a slice whose `event_count` did not suffice for its messages and timers."""
        self._event_count += event_count
        if self._event_count <= self._backlog_limit:
            return
        if not self.is_overloaded or abs(now - self._log_time) >= LOG_INTERVAL_SECONDS:
            self.is_overloaded, self._log_time = True, now
            _logger.warning(
                "overloaded: the queues have not drained for %d events, and %d messages wait",
                *(self._event_count, queued_count),
            )

    def record_drained_queues(self) -> None:
        if self.is_overloaded:
            _logger.info("the overload ended after %d events", self._event_count)
        self.is_overloaded, self._event_count = False, 0
