"""Finds the tables whose loads may be solar export, whatever the words of their titles.

For example, the title "Rückfluss" may name a direction or a site. Only loads that are 0 in every
night make that worth a flag. The result only refuses a table, and never changes a load.
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from zoneinfo import ZoneInfo

import numpy as np

from meshfl.errors import InputError
from meshfl.readings.importing.records import Meter, SeriesKey
from meshfl.readings.series import DAY_SECONDS
from meshfl.readings.time_zones import get_offset_seconds

_HOUR_COUNT, _HOUR_SECONDS = 24, 3600
# A summer's night and a winter's day both last this long up to about 55 degrees of latitude.
_MIN_PERIOD_HOURS = 6
# The local hours that are dark, and light, in every season there.
_NIGHT_HOURS, _NOON_HOUR = [23, 0, 1, 2], 12
# An hour is idle below this share of the highest one, which allows for an inverter's standby load.
_MAX_IDLE_SHARE = 0.01


def check_solar_sources(
    series: Mapping[SeriesKey, Meter], errors: Mapping[str, str], zone: ZoneInfo, are_totals: bool
) -> None:
    """Raise the error of a source in `errors` whose converted `series` resemble solar export."""
    by_source = defaultdict(list)
    for key, meter in series.items():
        by_source[key.source].append(meter)
    for source, error in errors.items():
        meters = by_source[source]
        if _has_idle_nights(map(_compute_increases, meters) if are_totals else meters, zone):
            raise InputError(error)


def _compute_increases(totals: Meter) -> Meter:
    timestamps, indexes = np.unique(totals.timestamps, return_index=True)
    return Meter(timestamps[:-1], np.diff(totals.loads[indexes]))


def _has_idle_nights(meters: Iterable[Meter], zone: ZoneInfo) -> bool:
    """Return whether the loads are positive at noon, and 0 or absent at night in `zone`."""
    # [positive or negative, hour of the day]
    sums, has_whole_day = np.zeros((2, _HOUR_COUNT)), False
    for timestamps, loads in meters:
        if len(timestamps):
            has_whole_day |= bool(np.ptp(timestamps) >= DAY_SECONDS - _HOUR_SECONDS)
            local_seconds = timestamps + get_offset_seconds(zone, int(timestamps[0]))
            hours = local_seconds // _HOUR_SECONDS % _HOUR_COUNT
            sums += [np.bincount(hours, clip(loads, 0), _HOUR_COUNT) for clip in (np.fmax, np.fmin)]
    is_positive, is_negative = np.abs(sums) > _MAX_IDLE_SHARE * sums.max()
    if is_negative.any() or is_positive[_NIGHT_HOURS].any() or not is_positive[_NOON_HOUR]:
        return False
    idle_counts = np.convolve(np.tile(~is_positive, 2), np.ones(_MIN_PERIOD_HOURS), "valid")
    return has_whole_day and bool(min(idle_counts.max(), is_positive.sum()) >= _MIN_PERIOD_HOURS)
