"""The regression's time grid, and the weather on it.

A *block* is about an hour of steps. The past blocks end with the origin, and all blocks form whole
days. An *anomaly* is a value minus its mean at that time on earlier days of the same type.
"""

from dataclasses import dataclass
from functools import partial
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from meshfl.learning.calendar import DAY_TYPE_COUNT, build_calendar, count_slots
from meshfl.learning.weather.outcomes import SHORT_HISTORY, UNIT_CHANGE, WeatherOutcome
from meshfl.learning.weather.unit_changes import remove_former_units
from meshfl.learning.weather.zone_weather import ZoneWeather
from meshfl.readings.series import SeriesBatch
from meshfl.weather.issues import HOUR_SECONDS, MAX_INTERPOLATED_HOURS

Doubles = NDArray[np.float64]
Mask = NDArray[np.bool_]

HISTORY_DAYS = 28
# A variable, and a device, needs this many days of values.
MIN_HISTORY_DAYS = 7
# A forecast this much warmer than the history, on average, is in Fahrenheit: -15 C is 5 F.
MAX_WARMING_KELVIN = 20
# The weight of a day in a mean, relative to that of the next day.
PROFILE_DECAY = 0.9
# The weight of a day of the other type.
OTHER_DAY_TYPE_WEIGHT = 0.05
# A driver is one variable, clipped to a range, and divided by a typical change. The ranges follow
# heating and cooling, an inverter's limit, and a turbine's power curve.
DRIVERS = (
    *((0, low, high, 5.0) for low, high in ((-65, 12), (12, 20), (20, 65))),
    *((1, low, high, 300.0) for low, high in ((0, 200), (0, 1600))),
    *((2, low, low + 3, 3.0) for low in (3, 6, 9, 12)),
)
_DRIVER_VARIABLES = np.array([driver[0] for driver in DRIVERS])
_DRIVER_LOWS, _DRIVER_HIGHS, _DRIVER_SCALES = np.array(DRIVERS).T[1:, :, None]
# The days' lags, as [day, earlier day]. A horizon has at most 2 days.
_LAGS = np.subtract.outer(*[np.arange(HISTORY_DAYS + 2)] * 2)
_DAY_WEIGHTS = np.where(_LAGS > 0, PROFILE_DECAY ** np.abs(_LAGS), 0)


class Drivers(NamedTuple):
    # [driver, block], with NaN for a gap.
    anomalies: Doubles
    # [driver]: the index of its variable.
    variables: NDArray[np.intp]
    has_unit_change: bool


@dataclass(frozen=True)
class Grid:
    step_seconds: int
    # The step number of the origin.
    origin_step: int
    block_steps: int
    day_blocks: int
    # [day, block of the day]
    day_types: NDArray[np.int8]

    @property
    def past_count(self) -> int:
        return HISTORY_DAYS * self.day_blocks

    def average_readings(self, values: NDArray[np.float32]) -> Doubles:
        """Convert [device, step], which ends with the origin, to [device, block], with NaN gaps."""
        steps = np.full((len(values), self.day_types.size * self.block_steps), np.nan)
        past = values[:, -self.past_count * self.block_steps :]
        steps[:, : self.past_count * self.block_steps][:, -past.shape[1] :] = past
        blocks = steps.reshape(len(values), -1, self.block_steps)
        counts = (blocks == blocks).sum(axis=2)
        return np.asarray(np.nansum(blocks, axis=2) / np.where(counts, counts, np.nan))

    def compute_profiles(self, series: Doubles) -> Doubles:
        """Return each block's mean over the earlier past days, as [row, block], or else NaN."""
        days = series.reshape(len(series), *self.day_types.shape)
        is_used = days == days
        is_used[:, HISTORY_DAYS:] = False
        parts = np.array([np.where(is_used, days, 0), is_used])
        weights, sums = _DAY_WEIGHTS[: days.shape[1], : days.shape[1]], np.zeros(parts.shape)
        for day_type in range(DAY_TYPE_COUNT):
            is_type = self.day_types == day_type
            sums += (weights @ (parts * is_type)) * np.where(is_type, 1, OTHER_DAY_TYPE_WEIGHT)
        return np.asarray(sums[0] / np.where(sums[1], sums[1], np.nan)).reshape(series.shape)

    def build_drivers(self, weather: ZoneWeather) -> Drivers | WeatherOutcome:
        """Return the reason instead, unless a variable has enough history and a future value."""
        block_seconds = self.block_steps * self.step_seconds
        offsets = (np.arange(self.day_types.size + 1) - self.past_count) * block_seconds
        # In hours, the start of each block and the end of the last.
        edges = ((self.origin_step + 1) * self.step_seconds + offsets) / HOUR_SECONDS
        # A short horizon may end within a gap, which a later value closes.
        hours = range(int(edges[0]), int(edges[-1]) + MAX_INTERPOLATED_HOURS)
        origin_time = self.origin_step * self.step_seconds
        values = weather.read_hours(origin_time, hours)
        read_issue_rows = partial(weather.read_issue_rows, origin_time, hours)
        has_unit_change = remove_former_units(values, read_issue_rows)
        _interpolate_gaps(values)
        past_hour_count = int(edges[self.past_count]) - hours.start
        past, future = np.split(values == values, [past_hour_count], 1)
        is_used = (past.sum(axis=1) >= MIN_HISTORY_DAYS * 24) & future.any(axis=1)
        if is_used[0]:
            past_mean, future_mean = map(np.nanmean, np.split(values[0], [past_hour_count]))
            if future_mean - past_mean >= MAX_WARMING_KELVIN:
                is_used[0], has_unit_change = False, True
        if not is_used.any():
            return UNIT_CHANGE if has_unit_change else SHORT_HISTORY
        hourly = values[_DRIVER_VARIABLES].clip(_DRIVER_LOWS, _DRIVER_HIGHS) / _DRIVER_SCALES
        hourly = hourly[is_used[_DRIVER_VARIABLES]]
        parts = np.vstack([np.nan_to_num(hourly), np.isnan(hourly)])
        means, gaps = np.split(_average_hours(parts, edges - hours.start), 2)
        drivers = np.where(gaps > 1e-6, np.nan, means)
        anomalies = drivers - self.compute_profiles(drivers)
        return Drivers(anomalies, _DRIVER_VARIABLES[is_used[_DRIVER_VARIABLES]], has_unit_change)


def build_grid(batch: SeriesBatch, origin: int, horizon: int) -> Grid:
    """`origin` is a column of `batch`."""
    step_seconds, day_steps = batch.step_seconds, count_slots(batch.step_seconds)
    max_block_steps = max(HOUR_SECONDS // step_seconds, 1)
    block_steps = max(count for count in range(1, max_block_steps + 1) if day_steps % count == 0)
    origin_step, day_count = batch.first_step + origin, HISTORY_DAYS + -(-horizon // day_steps)
    # Whole UTC days, so that all origins of a day share a cached calendar.
    first_day, offset = divmod(origin_step + 1 - HISTORY_DAYS * day_steps, day_steps)
    timing = step_seconds, batch.time_zone, batch.holidays
    calendar = build_calendar(first_day * day_steps, (day_count + 1) * day_steps, *timing)
    day_types = calendar.step_day_types[offset : offset + day_count * day_steps : block_steps]
    day_types = day_types.reshape(day_count, -1)
    return Grid(step_seconds, origin_step, block_steps, day_steps // block_steps, day_types)


def _interpolate_gaps(values: Doubles) -> None:
    """Edit [variable, hour]. Both ends of a gap are known at the origin."""
    for row in values:
        (hours,) = (row == row).nonzero()
        if len(hours) and len(gaps := np.isnan(row[hours[0] : hours[-1]]).nonzero()[0] + hours[0]):
            gaps = gaps[np.diff(hours)[hours.searchsorted(gaps) - 1] <= MAX_INTERPOLATED_HOURS]
            row[gaps] = np.interp(gaps, hours, row[hours])


def _average_hours(hourly: Doubles, edges: Doubles) -> Doubles:
    """Return the means of [row, hour] between consecutive `edges`, which are fractional hours."""
    indexes = edges.astype(np.intp)
    earlier_sums = np.cumsum(hourly, axis=1) - hourly
    integrals = earlier_sums[:, indexes] + hourly[:, indexes] * (edges - indexes)
    return np.asarray(np.diff(integrals) / np.diff(edges))
