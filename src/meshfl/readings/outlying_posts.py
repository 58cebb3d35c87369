"""Tracks the posted readings that are logged, but set aside for their dates.

For example, a reading of tomorrow is set aside today, and is due for another check tomorrow.
"""

import math
from itertools import chain

from meshfl.readings.log import ReadingLog
from meshfl.readings.posted import MAX_TIMESTAMP_US, MICROSECONDS_PER_SECOND
from meshfl.readings.series import DAY_SECONDS


class OutlyingPosts:
    def __init__(self, log: ReadingLog) -> None:
        self._log = log
        # By device, the Unix time of one such reading.
        self.timestamps: dict[int, int] = {}
        # By device, the Unix time from which such a reading may no longer lie in the future.
        self._recheck_times: dict[int, float] = {}

    def is_recheck_due(self, device: int, now: float) -> bool:
        return now >= self._recheck_times.get(device, math.inf)

    def check_device(self, device: int, usable_range: range) -> None:
        """Search the device's log outside `usable_range`, which is in microseconds."""
        read_runs = self._log.read_backward
        self.timestamps.pop(device, None)
        self._recheck_times.pop(device, None)
        future_runs = read_runs(device, usable_range.stop, MAX_TIMESTAMP_US)
        if (
            run := next(chain(future_runs, read_runs(device, 0, usable_range.start)), None)
        ) is None:
            return
        self.timestamps[device] = int(run["timestamp_us"][-1]) // MICROSECONDS_PER_SECOND
        if run["timestamp_us"][-1] >= usable_range.stop:
            # Searching one day bounds the cost of finding the earliest future reading.
            earliest_us = usable_range.stop + DAY_SECONDS * MICROSECONDS_PER_SECOND
            for run in read_runs(device, usable_range.stop, earliest_us):
                earliest_us = int(run["timestamp_us"][0])
            self._recheck_times[device] = earliest_us / MICROSECONDS_PER_SECOND
