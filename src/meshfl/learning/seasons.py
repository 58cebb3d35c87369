"""Decides whether the readings before a long gap still describe the device.

They show its week, which a few new days do not. In another season, they mislead a forecast.
"""

import numpy as np

from meshfl.learning.arrays import Floats

# The earlier week is outdated if it predicts new readings this much worse than their previous day.
_MAX_ERROR_RATIO = 1.5
# A smaller error, as a fraction of that week's mean load, is noise or a changed standby load.
_MIN_RELATIVE_ERROR = 0.15
# This quantile of the errors ignores faults, and includes the hours of a solar site's export.
_ERROR_QUANTILE = 0.8
_WEEK_DAYS = 7


def has_season_changed(values: Floats, resume_index: int, slot_count: int) -> bool:
    """Compare the whole days of `values` from `resume_index` on with the week before the gap."""
    day_count, week_steps = (len(values) - resume_index) // slot_count, _WEEK_DAYS * slot_count
    earlier = np.flatnonzero(np.isfinite(values[:resume_index]))[-week_steps:]
    # The newest reading at each time of the week.
    week = np.full(week_steps, np.nan, np.float32)
    week.put(earlier % week_steps, values[earlier])
    steps = resume_index + np.arange(day_count * slot_count)
    loads = values[steps]
    errors = [
        np.abs(differences[differences == differences])
        for differences in (
            loads - week[steps % week_steps],
            loads[slot_count:] - loads[:-slot_count],
        )
    ]
    if 2 * min(map(len, errors)) < slot_count:
        return False
    week_error, day_error = (np.quantile(sample, _ERROR_QUANTILE) for sample in errors)
    min_error = _MIN_RELATIVE_ERROR * np.nanmean(np.abs(week))
    return bool(week_error > max(_MAX_ERROR_RATIO * day_error, min_error))
