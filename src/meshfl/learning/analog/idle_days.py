"""What a single idle day says about later days, which the network misjudges.

For example, an office has its weekend's load on a Monday, after a usual Friday. That is an unlisted
holiday, so Tuesday is probably a working day. After an idle Tuesday too, it is a shutdown, which
the network follows.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from meshfl.learning.analog.history import History, take_columns
from meshfl.learning.analog.reductions import compute_mean, compute_median
from meshfl.learning.analog.windows import Indexes
from meshfl.learning.arrays import Floats

# In the working hours, the working profile exceeds the idle one by this multiple of the noise, and
# by this share of itself. The weather alone can cause a smaller difference.
_MIN_CONTRAST_RATIO, _MIN_CONTRAST_SHARE = 4, 1 / 3
# A day is classified once it has readings in this many working hours.
_MIN_WORKING_HOURS = 2
# A day is idle within the first share of that contrast from the idle profile, and worked from the
# second share above it.
_MAX_IDLE_SHARE, _MIN_WORKED_SHARE = 0.15, 0.75
# In units of the scale.
_MIN_NOISE = np.float32(0.01)

Mask = NDArray[np.bool_]


class Schedule(NamedTuple):
    """Each field is [row, lead]."""

    # The lead follows one idle working day, or the rest days after the only known working day.
    is_resuming: Mask
    # The lead is in the working hours of a rest day, whose weekday has occurred once and was idle.
    # The site works on its other rest days.
    is_day_off: Mask
    # In units of the scale. It is 0 outside the working hours, where only a lower load is idle.
    idle_loads: Floats


class _Days(NamedTuple):
    # [row, calendar day], up to the origin's. A known day can be neither idle nor worked.
    is_rest_day: Mask
    is_known: Mask
    is_idle: Mask
    is_worked: Mask
    # [row, slot]: the working hours, the hours that no day type affects, and the idle profile.
    is_working_slot: Mask
    is_base_slot: Mask
    idle_loads: Floats
    # [row, 1]: the rest days have the working profile, so the idle profile is the base load.
    works_daily: Mask
    # [row, 1]: the origin's working day is not known yet, but its first working hours were idle.
    starts_idle: Mask


def infer_schedule(history: History, leads: Indexes) -> Schedule:
    windows, day_steps = history.windows, history.windows.day_steps
    days = _classify_days(history)
    lead_days, slots = np.divmod(windows.local_origins[:, None] % day_steps + leads, day_steps)
    is_working_hour = take_columns(days.is_working_slot, slots)
    columns = windows.origin_column + leads
    is_rest_lead = take_columns(windows.is_rest_day, columns)

    is_working_day, indexes = ~days.is_rest_day | days.works_daily, np.arange(days.is_idle.shape[1])
    is_worked = days.is_worked & is_working_day
    is_later = days.is_known & (indexes > (is_worked * indexes).max(1, keepdims=True))
    has_holiday = ((is_later & is_working_day).sum(1) == 1) & (is_worked.sum(1) > 1)
    has_single_day = ((days.is_known & is_working_day).sum(1) == 1) & is_later.any(1)
    is_resuming = ((has_holiday | has_single_day) & (days.is_idle >= is_later).all(1))[:, None]
    # A single working day between an idle day and a rest day is often taken off too.
    next_columns = np.minimum(columns + day_steps, windows.is_rest_day.shape[1] - 1)
    is_bridge_day = take_columns(windows.is_rest_day, next_columns) & is_working_hour
    is_resuming = is_resuming & ~is_rest_lead & (days.works_daily | ~is_bridge_day)
    # The idle day itself stays idle.
    is_resuming &= (lead_days > 0) | ~days.is_idle[:, -1:] | take_columns(days.is_base_slot, slots)

    # [row, lead, calendar day]
    is_same_weekday = days.is_known[:, None] & ((indexes[::-1] + lead_days[..., None]) % 7 == 0)
    # The site can be closed on that weekday of every week.
    idle_counts = (is_same_weekday & days.is_idle[:, None])[..., :-1].sum(2)
    is_resuming &= 2 * idle_counts <= is_same_weekday[..., :-1].sum(2)
    # Or it has been since last week.
    is_week_ago = indexes[::-1] + lead_days[..., None] == 7
    is_resuming &= ~(is_week_ago & days.is_idle[:, None]).any(2)
    is_resuming &= ~days.starts_idle
    is_day_off = is_rest_lead & is_working_hour & days.works_daily
    is_day_off &= is_same_weekday[..., :-1].sum(2) == 1
    is_day_off &= (days.is_idle[:, None] >= is_same_weekday).all(2)
    idle_loads = take_columns(days.idle_loads, slots) * is_working_hour
    return Schedule(is_resuming, is_day_off, idle_loads)


def _classify_days(history: History) -> _Days:
    windows, day_steps = history.windows, history.windows.day_steps
    starts = day_steps - 1 - windows.local_origins[:, None] % day_steps
    columns = starts + np.arange(windows.origin_column + 1)
    # [row, day, slot]
    loads = take_columns(history.scaled_loads, columns).reshape(len(columns), -1, day_steps)
    is_rest_day = take_columns(windows.is_rest_day, columns[:, ::day_steps])
    working, rest = (
        compute_median(np.where(mask[..., None], loads, np.float32(np.nan)).mT)[:, None]
        for mask in (~is_rest_day, is_rest_day)
    )
    errors = np.abs(loads - np.where(is_rest_day[..., None], rest, working))
    noise = _MIN_NOISE + compute_median(compute_mean(errors))[:, None, None]
    min_slot_count = max(_MIN_WORKING_HOURS * day_steps / 24, 1)
    works_daily = (np.abs(working - rest) > _MIN_CONTRAST_RATIO * noise).sum(2) < min_slot_count
    idle = np.where(works_daily[..., None], np.fmin.reduce(working, 2, keepdims=True), rest)
    contrasts = working - idle
    is_working_slot = contrasts > np.maximum(
        _MIN_CONTRAST_RATIO * noise, _MIN_CONTRAST_SHARE * working
    )
    is_working_reading = is_working_slot & (loads == loads)
    idle_distances = np.abs(loads - idle)
    mean_contrasts, distances, excess = (
        compute_mean(np.where(is_working_reading, values, np.float32(np.nan)))
        for values in (contrasts, idle_distances, loads - idle)
    )
    distances = np.maximum(distances, compute_mean(idle_distances))
    # The lowest load of a site that generates is no base load.
    is_known = (is_working_reading.sum(2) >= min_slot_count) & ~(idle < 0).any(2)
    is_near_idle = distances < _MAX_IDLE_SHARE * mean_contrasts
    has_started = (is_working_reading.sum(2) > 1) & ~is_known & ~is_rest_day
    return _Days(
        is_rest_day,
        is_known,
        is_known & is_near_idle,
        is_known & (excess > _MIN_WORKED_SHARE * mean_contrasts),
        is_working_slot[:, 0],
        (contrasts < _MAX_IDLE_SHARE * working)[:, 0],
        idle[:, 0],
        works_daily,
        (has_started & is_near_idle)[:, -1:],
    )
