"""Finds the devices whose readings have changed enough for a new signature."""

import numpy as np

from meshfl.readings.coarse_readings import DISTANCE_COUNT, MAX_INTERVAL_SECONDS, repeat_readings
from meshfl.readings.packed_loads import truncate_loads
from meshfl.readings.series import DAY_SECONDS, Series
from meshfl.readings.window import Window


class ChangeTracker:
    def __init__(self, step_seconds: int) -> None:
        self._day_steps = DAY_SECONDS // step_seconds
        self._step_seconds = step_seconds
        self._max_interval_steps = max(MAX_INTERVAL_SECONDS // step_seconds, 1)
        # By device, the end step before which appends cannot take its window across two days.
        self._recount_steps: dict[int, int] = {}
        # By device, the steps that changed since take_changed_devices last returned it.
        self._changed_step_counts: dict[int, int] = {}
        self._changed_devices: set[int] = set()

    def record_change(self, device: int, old: Series, new: Series) -> None:
        """Count the steps of the window `new` that were added, corrected or withdrawn."""
        self._recount_steps.pop(device, None)
        # Steps that a full window has left behind are no change.
        first_step = min(new.first_step, old.end_step)
        kept = old.clip_range(first_step, new.end_step)
        before = truncate_loads(kept.values)
        after = truncate_loads(new.copy_range(kept.first_step, kept.end_step).values)
        is_unchanged = before == after
        if len(before) and kept.end_step == old.end_step:
            # Each finer reading changes the mean of the newest step, which has been counted.
            is_unchanged[-1] = not np.isnan(before[-1] + after[-1])
        reading_count = new.count_readings()
        step_count = max(reading_count, old.clip_range(first_step, old.end_step).count_readings())
        step_count += self._changed_step_counts.get(device, 0) - int(np.count_nonzero(is_unchanged))
        self._changed_step_counts[device] = step_count
        has_reached_two_days = old.count_readings() < 2 * self._day_steps <= reading_count
        if step_count >= self._day_steps or has_reached_two_days:
            self.mark_changed(device)

    def record_append(
        self, device: int, window: Window, old_end_step: int, steps: list[int]
    ) -> None:
        """Count readings at the sorted `steps`, none before the newest, without a comparison.

        Each counts for its distance from the previous one, up to a coarse meter's interval.
        """
        step_count, previous = self._changed_step_counts.get(device, 0), old_end_step - 1
        for step in steps:
            step_count += min(step - previous, self._max_interval_steps)
            previous = step
        self._changed_step_counts[device] = step_count
        if step_count >= self._day_steps:
            self.mark_changed(device)
        if window.end_step <= max(old_end_step, self._recount_steps.get(device, 0)):
            return
        new = window.unpack_series()
        surplus = self._count_surplus_steps(new)
        # A reading that enters or leaves the window can change the intervals of its neighbors.
        margin = (DISTANCE_COUNT + 1) * self._max_interval_steps
        self._recount_steps[device] = window.end_step + abs(surplus) - margin
        if surplus >= 0 > self._count_surplus_steps(new.clip_range(0, old_end_step)):
            self.mark_changed(device)

    def _count_surplus_steps(self, series: Series) -> int:
        """Return the covered steps of `series` minus two days; a lower bound if over a day."""
        if (step_count := series.count_readings()) <= 3 * self._day_steps:
            step_count = repeat_readings(series, self._step_seconds).series.count_readings()
        return step_count - 2 * self._day_steps

    def mark_changed(self, device: int) -> None:
        self._changed_devices.add(device)

    def take_changed_devices(self) -> list[int]:
        if not self._changed_devices:
            return []
        changed = sorted(self._changed_devices)
        self._changed_devices.clear()
        for device in changed:
            self._changed_step_counts.pop(device, None)
        return changed
