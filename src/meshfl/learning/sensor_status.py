"""What a device's readings show about its sensor: how new they are, and whether it is stuck."""

from typing import NamedTuple

import numpy as np

from meshfl.learning.calendar import count_slots
from meshfl.learning.error_codes import can_be_code, remove_error_codes
from meshfl.learning.rounding import round_readings
from meshfl.learning.window import find_readings
from meshfl.readings.buffer import ReadingBuffer
from meshfl.readings.coarse_readings import DISTANCE_COUNT, MAX_INTERVAL_SECONDS, RepeatedSeries
from meshfl.readings.series import DAY_SECONDS, MAX_PLAUSIBLE_LOAD_KW

# A sensor is stuck if a day of readings, and at least this many, round to one value.
_MIN_STUCK_READINGS = 8


class SensorStatus(NamedTuple):
    # Unix time of the start of the newest step that a reading covers.
    newest_timestamp: int
    is_stuck: bool
    # The number of steps that the newest reading covers.
    interval_steps: int = 1


def clip_final_faults(window: RepeatedSeries, step_seconds: int) -> RepeatedSeries | None:
    """Return `window` up to its newest reading that is plausible and no error code, if any."""
    first_step, values = window.series
    newest_kw = values.item(-1) if len(values) else np.nan
    if abs(newest_kw) <= MAX_PLAUSIBLE_LOAD_KW and not can_be_code(newest_kw):
        return window
    readings = round_readings(values)
    remove_error_codes(readings[None], count_slots(step_seconds))
    (indexes,) = find_readings(readings).nonzero()
    return window.clip_range(0, first_step + int(indexes[-1]) + 1) if len(indexes) else None


def inspect_sensor(buffer: ReadingBuffer, device: int) -> SensorStatus | None:
    """Return None if the device has no readings."""
    if status := _inspect_regular_sensor(buffer, device):
        return status
    step_seconds = buffer.step_seconds
    if (window := clip_final_faults(buffer.build_repeated_window(device), step_seconds)) is None:
        return None
    first_step, values = window.series
    indexes = np.flatnonzero(find_readings(values))
    readings = round_readings(values[indexes])
    start = np.flatnonzero(readings != readings[-1]).max(initial=-1) + 1
    # A reading stands for a limited time, so that an outage between equal ones makes no day.
    durations = np.diff(indexes[start:], append=indexes[-1] + 1) * step_seconds
    is_stuck = np.minimum(durations, DAY_SECONDS // _MIN_STUCK_READINGS).sum() >= DAY_SECONDS
    newest_timestamp = (first_step + int(indexes[-1])) * step_seconds
    return SensorStatus(newest_timestamp, bool(is_stuck), 1 + window.count_final_repeats())


def _inspect_regular_sensor(buffer: ReadingBuffer, device: int) -> SensorStatus | None:
    """Return None unless the newest readings are evenly spaced, and vary by more than rounding."""
    for interval in range(1, max(MAX_INTERVAL_SECONDS // buffer.step_seconds, 1) + 1):
        recent = buffer.get_window(device, DISTANCE_COUNT * interval + 1)
        loads = recent.values[::-interval].tolist()
        # A gap makes the sum NaN.
        if not sum(map(abs, loads)) <= MAX_PLAUSIBLE_LOAD_KW:
            continue
        is_even = interval == 1 or recent.count_readings() == len(loads) > DISTANCE_COUNT
        is_varying = is_even and max(loads) - min(loads) > 0.01 * abs(loads[0])
        if is_varying and not can_be_code(loads[0]):
            newest_step = recent.end_step + interval - 2
            return SensorStatus(newest_step * buffer.step_seconds, False, interval)
        break
    return None
