"""Counts the rounds that restarted and enrolled devices spend without a version."""

from collections import Counter

import numpy as np

from meshfl.report.topology import Indexes

RECOVERY_ROUND_LIMIT = 3


class RestartTracker:
    def __init__(self) -> None:
        # The decided epochs that have a new version.
        self.round_count = 0
        # For each device that has served nothing since its restart, `round_count` at that time.
        self._start_counts: dict[int, int] = {}
        # Restarts by their rounds without a version.
        self._served_counts: Counter[int] = Counter()
        self._interrupted_counts: Counter[int] = Counter()

    def record_start(self, devices: Indexes) -> None:
        self._start_counts.update(dict.fromkeys(devices.tolist(), self.round_count))

    def has_waiting(self, devices: list[int]) -> bool:
        """Return whether any of `devices` has served nothing since its restart."""
        return not self._start_counts.keys().isdisjoint(devices)

    def record_serve(self, devices: list[int]) -> None:
        if self.has_waiting(devices):
            self._served_counts.update(self._take_waits(devices))

    def record_stop(self, devices: Indexes | list[int]) -> None:
        self._interrupted_counts.update(self._take_waits(np.asarray(devices).tolist()))

    def summarize_waits(self, *others: "RestartTracker") -> dict[str, int | None]:
        """A restart that never served counts, as a lower bound, if it exceeded the limit."""
        trackers = self, *others
        waits = [t.round_count - count for t in trackers for count in t._start_counts.values()]
        waits += (wait for t in trackers for wait in t._interrupted_counts.elements())
        unserved = [wait for wait in waits if wait > RECOVERY_ROUND_LIMIT]
        values = [wait for t in trackers for wait in t._served_counts.elements()] + unserved
        percentiles = {
            name: int(np.percentile(values, percent, method="higher")) if values else None
            for name, percent in (("p50", 50), ("p99", 99), ("max", 100))
        }
        return percentiles | {"count": len(values), "unserved_count": len(unserved)}

    def _take_waits(self, devices: list[int]) -> list[int]:
        waiting = self._start_counts.keys() & devices if self._start_counts else ()
        return [self.round_count - self._start_counts.pop(device) for device in waiting]
