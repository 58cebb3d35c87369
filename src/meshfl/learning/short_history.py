"""The forecast of a device whose history is too short to show a daily cycle: its recent level."""

import numpy as np

from meshfl.learning.anomalies import MAX_FORECAST_PEAKS
from meshfl.learning.arrays import Floats, select_ranked, stack_shifts
from meshfl.learning.calendar import count_slots
from meshfl.learning.correction import LoadDistribution
from meshfl.learning.shifts import count_shift_steps
from meshfl.learning.training import MIN_HISTORY_DAYS
from meshfl.protocol.settings import FleetSettings

# The autoregression needs more readings than its order, also at steps of several hours.
_MIN_READING_COUNT = 36
# The interval extends at least this fraction of the level to either side.
_MIN_RELATIVE_WIDTH = 0.05


def count_required_readings(settings: FleetSettings) -> int:
    """Return the number of readings from which a device forecasts with a model."""
    return max(int(MIN_HISTORY_DAYS * count_slots(settings.step_seconds)), _MIN_READING_COUNT)


def forecast_recent_level(
    settings: FleetSettings, values: Floats, origin_count: int = 1
) -> LoadDistribution:
    """Forecast from the last `origin_count` steps of one device's rounded `values`, [step]."""
    slot_count = count_slots(settings.step_seconds)
    level_count = (count_shift_steps(slot_count) - 1) | 1
    day_count = max(slot_count, level_count)
    is_reading = values == values
    padded = np.concatenate([np.full(day_count, np.nan, np.float32), values[is_reading]])
    counts = is_reading.cumsum()[-origin_count:]
    # A second reading counts once a third shows which of the two, if any, is a spike.
    counts[counts == 2] = 1
    # [reading, origin], oldest first
    day = stack_shifts(padded, day_count)[:, counts]
    recent = day[-level_count:]
    median = select_ranked(recent, 0.5)
    bounded = recent.clip(*np.sort([median / 2, 3 * median], axis=0))
    mean = np.nansum(bounded, axis=0) / counts.clip(1, level_count)
    # The second most extreme readings bound the interval, since one may be a spike.
    extremes = np.fmin(np.sort(day, axis=0)[1], median), np.fmax(-np.sort(-day, axis=0)[1], median)
    limits = MAX_FORECAST_PEAKS * np.array([np.minimum(extremes[0], 0), np.maximum(extremes[1], 0)])
    margin = _MIN_RELATIVE_WIDTH * np.abs(median)
    lower = np.minimum(select_ranked(day, 0.1), median - margin).clip(*limits)
    upper = np.maximum(select_ranked(day, 0.9), median + margin).clip(*limits)
    fields = np.array([mean, median, lower, upper], np.float32)[:, None, None]
    return LoadDistribution(*fields.repeat(settings.horizon, axis=2))
