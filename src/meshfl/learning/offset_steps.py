"""A constant load that was added to a regular one within the last week, as by a load transfer.

For example, an office of 20 to 100 kW has had 150 kW more since Thursday. The network would average
days with and without that load, above all at the hours when the office's own load switches.
"""

from typing import NamedTuple

import numpy as np

from meshfl.learning.analog.reductions import compute_median
from meshfl.learning.arrays import Floats

# The usual load is the median of this many earlier weeks.
_WEEK_COUNT = 3
# The mixture weighs a younger step, whose end is likely.
_MIN_AGE_DAYS = 0.5
# This many of the newest readings must agree that the step lasts, or that it has ended.
_MIN_READING_COUNT = 4
# Apart from this share of the readings, the offset explains the last week within this share of
# itself and of the usual load's range.
_OUTLIER_SHARE, _MAX_ERROR_SHARE = 0.02, 0.2


class OffsetStep(NamedTuple):
    offset_kw: float
    # Indexes into the readings. `stop` is their length while the step lasts.
    start: int
    stop: int


def find_offset_step(readings: Floats, day_steps: int) -> OffsetStep | None:
    """`readings` is [step] in kW, up to the origin."""
    week_steps, min_count = 7 * day_steps, max(int(_MIN_AGE_DAYS * day_steps), _MIN_READING_COUNT)
    if len(readings) < (_WEEK_COUNT + 1) * week_steps:
        return None
    weeks = readings[-(_WEEK_COUNT + 1) * week_steps :].reshape(-1, week_steps)
    usual = compute_median(weeks[:-1].T)
    (indexes,) = np.isfinite(weeks[-1] - usual).nonzero()
    if len(indexes) < week_steps / 2:
        return None
    usual, residuals = usual[indexes], (weeks[-1] - usual)[indexes]
    (run,) = (np.abs(residuals) > np.sort(np.abs(residuals))[-min_count] / 2).nonzero()
    # The step is one run, whose onset lies in the week.
    if len(run) < min_count or run[0] == 0 or run[-1] - run[0] >= len(run):
        return None
    offset_kw = float(np.median(residuals[run]))
    # A load within the earlier peaks can be a holiday's, or that of a new weekly schedule.
    if offset_kw < 0 or (usual + residuals)[run].max() < np.nanmax(weeks[:-1]) + offset_kw / 2:
        return None
    residuals[run] -= offset_kw
    is_outlier = np.abs(residuals) > _MAX_ERROR_SHARE * min(abs(offset_kw), np.ptp(usual))
    if is_outlier.mean() > _OUTLIER_SHARE or is_outlier[-_MIN_READING_COUNT:].any():
        return None
    start, stop = (indexes[run[[0, -1]]] + len(readings) - week_steps).tolist()
    if later_count := len(indexes) - 1 - run[-1]:
        return OffsetStep(offset_kw, start, stop + 1) if later_count >= _MIN_READING_COUNT else None
    # While the step lasts, its readings must also rule out a factor, and an outage.
    loads, usual = usual[run] + residuals[run] + offset_kw, usual[run]
    gain = np.vecdot(loads, usual) / (np.vecdot(usual, usual) + np.float32(1e-20))
    is_offset = np.abs(loads - gain * usual).mean() > 2 * np.abs(residuals[run]).mean()
    return OffsetStep(offset_kw, start, len(readings)) if is_offset else None
