"""Reports devices whose rounds are overdue, whatever the cause. No protocol decision reads this.

A version is overdue once the host has had its epoch for

    ROUND_COUNT * max(round interval, median of the recent times between epochs) + repair time.
"""

import logging
import math
from collections import deque
from statistics import median_low

from msgspec.structs import replace

from meshfl.protocol.records import NO_EPOCH
from meshfl.protocol.status import CURRENT_STATES, DeviceStatus

# Churn makes a device miss single rounds.
ROUND_COUNT = 2
# Covers a failover and a wave's timeout.
STREAM_REPAIR_SECONDS = 30.0
FIELD_REPAIR_SECONDS = 60.0
# The median of this many follows slow rounds, and ignores two stalls.
RECENT_EPOCH_COUNT = 5

_logger = logging.getLogger(__name__)


class RoundWatchdog:
    def __init__(self, has_field_links: bool) -> None:
        # `check_epoch` must be called at this time, and for any other epoch number than this one.
        self.deadline = math.inf
        self.epoch_number: int | None = None
        self.round_seconds = math.inf
        self._repair_seconds = FIELD_REPAIR_SECONDS if has_field_links else STREAM_REPAIR_SECONDS
        self._timeout_seconds = math.inf
        # The number and the arrival time of each epoch that is not yet overdue.
        self._arrivals: deque[tuple[int, float]] = deque()
        self._newest_arrival_time = 0.0
        self._epoch_seconds: deque[float] = deque(maxlen=RECENT_EPOCH_COUNT)
        self._overdue_number = NO_EPOCH.number - 1
        self._reason = ""

    def check_epoch(self, epoch_number: int, interval_seconds: float, now: float) -> None:
        """`epoch_number` is the host's newest, and `interval_seconds` the fleet's interval."""
        if epoch_number != self.epoch_number:
            self._add_epoch(epoch_number, interval_seconds, now)
        elif now < self.deadline:
            return
        arrivals = self._arrivals
        while arrivals and arrivals[0][1] + self._timeout_seconds <= now:
            self._overdue_number = arrivals.popleft()[0]
        self.deadline = arrivals[0][1] + self._timeout_seconds if arrivals else math.inf
        if not arrivals:
            _logger.info("epoch %d is overdue", epoch_number + 1)

    def mark_overdue(self, status: DeviceStatus) -> DeviceStatus:
        """Return `status` unchanged if it is current, or already names a cause."""
        version = status.serving.version if status.serving else status.epoch
        if version is None or version > self._overdue_number or status.state not in CURRENT_STATES:
            return status
        if status.state == "training":
            return replace(status, state="paused", reason=self._reason, stale_reason=self._reason)
        return replace(status, stale_reason=self._reason) if status.serving else status

    def _add_epoch(self, epoch_number: int, interval_seconds: float, now: float) -> None:
        if self.epoch_number is not None:
            self._epoch_seconds.append(now - self._newest_arrival_time)
        self.epoch_number, self._newest_arrival_time = epoch_number, now
        self._arrivals.append((epoch_number, now))
        self.round_seconds = max(interval_seconds, median_low(self._epoch_seconds or [0.0]))
        self._timeout_seconds = ROUND_COUNT * self.round_seconds + self._repair_seconds
        # Equal on all nodes, so that `meshfl status` lists it once.
        min_seconds = ROUND_COUNT * interval_seconds + self._repair_seconds
        self._reason = (
            f"rounds are overdue: no new version for over {min_seconds:,.0f} s at a round interval "
            f"of {interval_seconds:g} s; check the nodes' logs for failing links or an overload"
        )
