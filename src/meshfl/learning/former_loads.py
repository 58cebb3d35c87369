"""Readings from before a long gap count only if the load has resumed at their level.

For example, a shop of 10 to 100 kW that resumes on a Sunday with 12 kW keeps its working days. If
it resumes with 2 kW, it has another load, which only the new readings describe and bound.
Likewise, a solar site that resumes months later is in another season.
"""

import numpy as np

from meshfl.learning.analog.reductions import compute_quantiles
from meshfl.learning.arrays import Floats
from meshfl.learning.forecaster import MAX_FORECAST_PEAKS
from meshfl.learning.rounding import round_coarsely, round_readings
from meshfl.readings.series import DAY_SECONDS

# These quantiles of the former readings are their range. A wider one would include an outage.
_RANGE_LEVELS = 0.05, 0.95
# Fewer readings can be those of an incomplete interval, or of a meter that is starting.
_MIN_READING_COUNT = 4
# A gap that was shortened by this much has lasted for at least four months.
_SEASON_SECONDS = 15 * 7 * DAY_SECONDS
_YEAR_SECONDS = 365 * DAY_SECONDS
# A new season needs readings at this share of the times of day.
_MIN_SLOT_SHARE = 0.9


def remove_former_load(values: Floats, run_step_count: int, *, is_new: bool) -> None:
    """Edit `values`, [step] in kW, whose last `run_step_count` steps follow a long gap.

    The earlier steps become gaps if their range lies beyond the bound that any later one gives.
    """
    former, resumed = _split_readings(values, run_step_count, is_new)
    # Zeros are an outage, which is no evidence of another load.
    magnitudes = np.abs(resumed[np.abs(resumed) > 0])
    if len(magnitudes) < _MIN_READING_COUNT:
        return
    bound = MAX_FORECAST_PEAKS * magnitudes.max()
    # The range of a site that imports and exports includes 0, and so any low load.
    low, high = compute_quantiles(former, _RANGE_LEVELS)
    if low > bound or high < -bound:
        values[:-run_step_count] = np.nan


def remove_former_season(
    values: Floats, run_step_count: int, skipped_step_count: int, step_seconds: int, *, is_new: bool
) -> None:
    """The same for a site that exports, once a day of readings shows another generation.

    `skipped_step_count` is the part of the gap that `values` lacks. After a shorter gap, or one of
    about a year, another generation is more likely that of the weather.
    """
    skipped_seconds = skipped_step_count * step_seconds % _YEAR_SECONDS
    if not _SEASON_SECONDS <= skipped_seconds <= _YEAR_SECONDS - _SEASON_SECONDS:
        return
    former, resumed = _split_readings(values, run_step_count, is_new)
    day_steps = DAY_SECONDS // step_seconds
    slot_count = len(set((np.flatnonzero(resumed == resumed) % day_steps).tolist()))
    if slot_count < _MIN_SLOT_SHARE * day_steps or not (np.abs(resumed) > 0).any():
        return
    (former_low, former_high), (low, high) = (
        compute_quantiles(readings, _RANGE_LEVELS)[:, 0] for readings in (former, resumed)
    )
    # The former readings remain the only evidence of an import that has not resumed yet.
    has_resumed = MAX_FORECAST_PEAKS * max(high, 0) >= former_high
    if has_resumed and former_low < MAX_FORECAST_PEAKS * min(low, 0):
        values[:-run_step_count] = np.nan


def _split_readings(values: Floats, run_step_count: int, is_new: bool) -> list[Floats]:
    """The rounding ensures that a decision reveals no more of a reading than a forecast does."""
    readings = round_readings(values[None])
    return np.hsplit(round_coarsely(readings) if is_new else readings, [-run_step_count])
