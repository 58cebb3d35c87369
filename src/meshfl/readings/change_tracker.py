"""Finds the devices whose readings have changed enough for a new signature."""

import numpy as np

from meshfl.readings.packed_loads import truncate_loads
from meshfl.readings.series import DAY_SECONDS, Series


class ChangeTracker:
    def __init__(self, step_seconds: int) -> None:
        self._day_steps = DAY_SECONDS // step_seconds
        # By device, the steps that changed since take_changed_devices last returned it.
        self._changed_step_counts: dict[int, int] = {}
        self._changed_devices: set[int] = set()

    def record_change(self, device: int, old: Series, new: Series) -> None:
        """Count the steps of the window `new` that were added, corrected or withdrawn."""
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

    def mark_changed(self, device: int) -> None:
        self._changed_devices.add(device)

    def take_changed_devices(self) -> list[int]:
        changed = sorted(self._changed_devices)
        self._changed_devices.clear()
        for device in changed:
            self._changed_step_counts.pop(device, None)
        return changed
