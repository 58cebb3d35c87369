"""Shifts a forecast by what the weather adds to a linear forecast, and narrows its interval.

A forecast stays exactly as it is at the leads that the weather does not cover, and for a device
whose past load the weather did not predict.
"""

from collections import defaultdict
from collections.abc import Sequence

import numpy as np

from meshfl.learning.arrays import Floats
from meshfl.learning.stages import Stages
from meshfl.learning.weather import outcomes
from meshfl.learning.weather.grid import Doubles, Drivers, Grid, Mask, build_grid
from meshfl.learning.weather.outcomes import WeatherOutcome
from meshfl.learning.weather.regression import WeatherFit, fit_weather
from meshfl.learning.weather.zone_weather import ZoneWeather
from meshfl.readings.series import SeriesBatch
from meshfl.weather.issues import HOUR_SECONDS

# The correction grows from none to all between these values of WeatherFit.skills.
SKILL_RANGE = (0.0, 0.1)
# The network's newest readings say more about the next hour than hourly weather does.
RAMP_HOURS = 2.0
# The forecast also moves toward the linear one, by this multiple of that one's gain.
PULL_FACTOR = 2.0
PULL_RAMP_HOURS = 6.0
# In widths of the interval, which is narrow for a load that has stopped following the weather.
MAX_SHIFT = 0.5
# That limit is lifted, fully to not at all, between these ratios of WeatherFit.recent_errors to the
# shift, or to the last day's range if that is less. The load then still follows the weather, and
# only similar days have made the interval narrow.
RECENT_ERROR_RANGE = (0.25, 0.5)
# The interval widens by this share of the shift beyond MAX_SHIFT, since the weather may differ.
WIDENING_FACTOR = 0.25
# Longer steps leave too few values for a fit.
MAX_STEP_SECONDS = 6 * HOUR_SECONDS
# The interval narrows by this share of the gain. The past hours have forecasts of short leads or
# observations, so the gain on them exceeds that on the future.
NARROWING_FACTOR = 1 / 3
# A device takes about 0.2 MB during its fit.
_BATCH_SIZE = 16


def correct_loads(
    loads: Floats,
    batch: SeriesBatch,
    origins: Sequence[int],
    weathers: Sequence[ZoneWeather | None],
) -> Stages[list[WeatherOutcome]]:
    """Edit `loads`: [mean, median, lower or upper; row; lead]. The others are by row of `batch`."""
    groups: defaultdict[tuple[ZoneWeather, int], list[int]] = defaultdict(list)
    for row, (weather, origin) in enumerate(zip(weathers, origins, strict=True)):
        if weather is not None:
            groups[weather, origin].append(row)
    results: dict[int, WeatherOutcome] = {}
    for (weather, origin), rows in groups.items():
        results |= yield from _correct_group(loads, batch, origin, weather, rows)
    return [results.get(row, outcomes.NO_WEATHER) for row in range(len(origins))]


def _correct_group(
    loads: Floats, batch: SeriesBatch, origin: int, weather: ZoneWeather, rows: list[int]
) -> Stages[dict[int, WeatherOutcome]]:
    step_seconds, horizon = batch.step_seconds, loads.shape[2]
    origin_time = (batch.first_step + origin) * step_seconds

    def list_hours(first_lead: int, last_lead: int) -> range:
        start, stop = (
            origin_time + lead * step_seconds for lead in (first_lead + 1, last_lead + 2)
        )
        return range(start // HOUR_SECONDS, -(-stop // HOUR_SECONDS))

    if step_seconds > MAX_STEP_SECONDS:
        return dict.fromkeys(rows, outcomes.LONG_STEP)
    if weather.find_issue_time(origin_time, list_hours(0, horizon - 1)) is None:
        return dict.fromkeys(rows, outcomes.NO_ISSUE)
    grid = build_grid(batch, origin, horizon)
    if isinstance(drivers := grid.build_drivers(weather), WeatherOutcome):
        return dict.fromkeys(rows, drivers)
    spread, results = _build_spread(grid, horizon), dict.fromkeys(rows, outcomes.NO_ISSUE)
    unskilled = outcomes.UNIT_CHANGE if drivers.has_unit_change else outcomes.NO_SKILL
    for is_used, leads in _group_leads(grid, drivers, spread):
        hours, variables = list_hours(leads[0], leads[-1]), drivers.variables[is_used].tolist()
        if (issue_time := weather.find_issue_time(origin_time, hours, variables)) is None:
            continue
        for start in range(0, len(rows), _BATCH_SIZE):
            yield
            part = rows[start : start + _BATCH_SIZE]
            readings = grid.average_readings(batch.values[part, : origin + 1])
            fit = fit_weather(grid, drivers.anomalies[is_used], readings, len(spread))
            cells = slice(None), np.array(part)[:, None], leads
            plain = loads[cells]
            loads[cells] = _correct_rows(loads[:, part], grid, spread, fit, readings)[..., leads]
            changes = (loads[cells] != plain).any(axis=(0, 2))
            for row, is_changed, skill in zip(part, changes, fit.skills, strict=True):
                if is_changed:
                    results[row] = WeatherOutcome(max(issue_time, results[row].issue_time or 0))
                elif results[row].issue_time is None:
                    results[row] = outcomes.FEW_READINGS if np.isnan(skill) else unskilled
    return results


def _build_spread(grid: Grid, horizon: int) -> Doubles:
    """Return [block, step], which interpolates from the blocks' centers to those of the steps."""
    block_count = -(-horizon // grid.block_steps)
    positions = ((np.arange(horizon) + 0.5) / grid.block_steps - 0.5).clip(0, block_count - 1)
    return np.asarray(np.maximum(1 - np.abs(positions - np.arange(block_count)[:, None]), 0))


def _group_leads(grid: Grid, drivers: Drivers, spread: Doubles) -> list[tuple[Mask, list[int]]]:
    """Return each set of drivers, as a mask, with the leads at which exactly those are known."""
    is_known = np.isnan(drivers.anomalies[:, grid.past_count :][:, : len(spread)]) @ spread == 0
    groups: defaultdict[tuple[bool, ...], list[int]] = defaultdict(list)
    for lead, mask in enumerate(is_known.T.tolist()):
        groups[tuple(mask)].append(lead)
    return [(np.array(mask), leads) for mask, leads in groups.items() if any(mask)]


def _correct_rows(
    loads: Floats, grid: Grid, spread: Doubles, fit: WeatherFit, readings: Doubles
) -> Doubles:
    parts = np.stack([np.isnan(fit.weather_loads), *fit[:3]], axis=1)
    gaps, weather_loads, plain_loads, ratios = (np.nan_to_num(parts) @ spread).swapaxes(0, 1)
    weights = np.interp(np.nan_to_num(fit.skills), SKILL_RANGE, (0, 1))[:, None] * (gaps == 0)
    lead_hours = np.arange(1, loads.shape[2] + 1) * grid.step_seconds / HOUR_SECONDS
    gains = weights * (1 - ratios).clip(0)
    pulls = np.minimum(PULL_FACTOR * gains, 1) * np.minimum(lead_hours / PULL_RAMP_HOURS, 1)
    _, median, lower, upper = loads
    shifts = weights * np.minimum(lead_hours / RAMP_HOURS, 1) * (weather_loads - plain_loads)
    shifts += pulls * (plain_loads - median)
    max_shifts = MAX_SHIFT * (upper - lower)
    limited = shifts.clip(-max_shifts, max_shifts)
    # Beyond the limit, the median moves only within the range of the past hours.
    lowest, highest = _find_extremes(readings)
    lowest, highest = np.fmin(lowest - median, limited), np.fmax(highest - median, limited)
    day_lowest, day_highest = _find_extremes(readings[:, : grid.past_count][:, -grid.day_blocks :])
    scales = np.minimum(np.abs(shifts), np.nan_to_num(day_highest - day_lowest))
    error_ratios = (fit.recent_errors[:, None] + 1e-9) / (scales + 1e-9)
    excess = shifts.clip(lowest, highest) - limited
    excess *= np.interp(error_ratios, RECENT_ERROR_RANGE, (1, 0))
    widening = WIDENING_FACTOR * np.abs(excess) * np.array([0, 0, -1, 1])[:, None, None]
    narrowing = NARROWING_FACTOR * gains * (loads - median)
    return np.asarray(loads + limited + excess + widening - narrowing)


def _find_extremes(readings: Doubles) -> tuple[Doubles, Doubles]:
    """Return each row's lowest and highest value, as [device, 1]; NaN if it has none."""
    return np.fmin.reduce(readings, 1, keepdims=True), np.fmax.reduce(readings, 1, keepdims=True)
