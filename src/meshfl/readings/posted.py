"""One device's posted readings, and their combination with its history."""

from zoneinfo import ZoneInfo

import numpy as np
from numpy.typing import NDArray

from meshfl.errors import InputError
from meshfl.readings.series import DAY_SECONDS, Series
from meshfl.readings.time_zones import get_offset_seconds

# A leap year of hourly steps, or 13 weeks of 15-minute steps: 35 kB per device.
MAX_WINDOW_STEPS = 8784
# More than a day at one reading a second: 1.2 MB. Older steps keep only their mean.
MAX_RAW_READINGS = 100_000


class ReadingConflictError(InputError):
    """A timestamp was already posted with another load."""


class PostedReadings:
    """The newest raw readings, sorted by timestamp, and the means of closed older steps."""

    def __init__(self, step_seconds: int) -> None:
        self._step_seconds = step_seconds
        self._timestamps: NDArray[np.float64] = np.empty(0)
        self._loads: NDArray[np.float32] = np.empty(0, np.float32)
        self._closed_steps: NDArray[np.int64] = np.empty(0, np.int64)
        self._closed_means: NDArray[np.float32] = np.empty(0, np.float32)

    def merge_readings(
        self, timestamps: NDArray[np.float64], loads: NDArray[np.float32]
    ) -> tuple[NDArray[np.float64], NDArray[np.float32], NDArray[np.float64]]:
        """Return the union, where a timestamp keeps its first load, and conflicting timestamps."""
        if len(self._closed_steps):
            is_open = timestamps // self._step_seconds > self._closed_steps[-1]
            timestamps, loads = timestamps[is_open], loads[is_open]
        timestamps = np.concatenate([self._timestamps, timestamps])
        order = np.argsort(timestamps, kind="stable")
        timestamps, loads = timestamps[order], np.concatenate([self._loads, loads])[order]
        is_first = np.diff(timestamps, prepend=-1) != 0
        conflicts = timestamps[1:][~is_first[1:] & (loads[1:] != loads[:-1])]
        return timestamps[is_first], loads[is_first], conflicts

    def add_readings(self, timestamps: NDArray[np.float64], loads: NDArray[np.float32]) -> None:
        self._timestamps, self._loads, _ = self.merge_readings(timestamps, loads)
        if len(self._timestamps) > MAX_RAW_READINGS:
            last_closed_step = self._timestamps[-MAX_RAW_READINGS - 1] // self._step_seconds
            steps, means = self._compute_means()
            self._closed_steps = steps[steps <= last_closed_step][-MAX_WINDOW_STEPS:]
            self._closed_means = means[steps <= last_closed_step][-MAX_WINDOW_STEPS:]
            is_open = self._timestamps >= (last_closed_step + 1) * self._step_seconds
            self._timestamps, self._loads = self._timestamps[is_open], self._loads[is_open]

    def build_window(self, history: Series, zone: ZoneInfo) -> Series:
        """Return the window that ends at the newest step. Posted steps replace `history`."""
        steps, means = self._compute_means()
        known = np.flatnonzero(~np.isnan(history.values))
        steps, indexes = np.unique(
            np.concatenate([steps, known + history.first_step]), return_index=True
        )
        means = np.concatenate([means, history.values[known]])[indexes]
        self._shorten_gaps(steps, zone)
        start = np.searchsorted(steps, steps[-1] - MAX_WINDOW_STEPS, side="right")
        values = np.full(steps[-1] - steps[start] + 1, np.nan, np.float32)
        values[steps[start:] - steps[start]] = means[start:]
        return Series(int(steps[start]), values)

    def _compute_means(self) -> tuple[NDArray[np.int64], NDArray[np.float32]]:
        steps = self._timestamps.astype(np.int64) // self._step_seconds
        starts = np.flatnonzero(np.diff(steps, prepend=-1))
        sums = np.add.reduceat(self._loads, starts, dtype=np.float64)
        means = (sums / np.diff(starts, append=len(steps))).astype(np.float32)
        return (
            np.concatenate([self._closed_steps, steps[starts]]),
            np.concatenate([self._closed_means, means]),
        )

    def _shorten_gaps(self, steps: NDArray[np.int64], zone: ZoneInfo) -> None:
        """Move what precedes a long gap forward by whole local weeks, in place.

        A reading after a long outage would otherwise push the whole history out of the window.
        Weekday and time of day are preserved, and at least two weeks of gap remain, so that no
        lag of a model reaches across it.
        """
        week_steps = 7 * DAY_SECONDS // self._step_seconds
        for index in np.flatnonzero(np.diff(steps) > 3 * week_steps)[::-1]:
            step = int(steps[index])
            target = step + ((int(steps[index + 1]) - step - 1) // week_steps - 2) * week_steps
            before, after = (
                get_offset_seconds(zone, number * self._step_seconds) for number in (step, target)
            )
            steps[: index + 1] += target - step + round((before - after) / self._step_seconds)
