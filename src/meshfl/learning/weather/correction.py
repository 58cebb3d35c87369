"""Shifts a forecast by what the weather adds to a linear forecast, and narrows its interval.

A forecast stays exactly as it is at the leads that the weather does not cover, and for a device
whose past load the weather did not predict.
"""

from collections import defaultdict
from collections.abc import Sequence

import numpy as np

from meshfl.learning.arrays import Floats
from meshfl.learning.stages import Stages
from meshfl.learning.weather.grid import Doubles, Drivers, Grid, build_grid
from meshfl.learning.weather.regression import fit_weather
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
) -> Stages[None]:
    """Edit `loads`: [mean, median, lower or upper; row; lead]. The others are by row of `batch`."""
    groups: defaultdict[tuple[ZoneWeather, int], list[int]] = defaultdict(list)
    for row, (weather, origin) in enumerate(zip(weathers, origins, strict=True)):
        if weather is not None:
            groups[weather, origin].append(row)
    for (weather, origin), rows in groups.items():
        origin_time = (batch.first_step + origin) * batch.step_seconds
        if weather.find_issue_time(origin_time, batch.step_seconds) is None:
            continue
        grid = build_grid(batch, origin, loads.shape[2])
        if (drivers := grid.build_drivers(weather)) is not None:
            for start in range(0, len(rows), _BATCH_SIZE):
                yield
                part = rows[start : start + _BATCH_SIZE]
                readings = grid.average_readings(batch.values[part, : origin + 1])
                loads[:, part] = _correct_rows(loads[:, part], grid, drivers, readings)


def _correct_rows(loads: Floats, grid: Grid, drivers: Drivers, readings: Doubles) -> Doubles:
    horizon = loads.shape[2]
    lead_count = -(-horizon // grid.block_steps)
    fit = fit_weather(grid, drivers, readings, lead_count)
    # Interpolates from the blocks' centers to those of the steps: [block, step].
    positions = (np.arange(horizon) + 0.5) / grid.block_steps - 0.5
    spread = np.maximum(
        1 - np.abs(positions.clip(0, lead_count - 1) - np.arange(lead_count)[:, None]), 0
    )
    is_known = np.isfinite(fit.weather_loads) & drivers.is_known[grid.past_count :][:lead_count]
    parts = np.stack([~is_known, *fit[:3]], axis=1)
    gaps, weather_loads, plain_loads, ratios = (np.nan_to_num(parts) @ spread).swapaxes(0, 1)
    weights = np.interp(fit.skills, SKILL_RANGE, (0, 1))[:, None] * (gaps == 0)
    lead_hours = np.arange(1, horizon + 1) * grid.step_seconds / HOUR_SECONDS
    gains = weights * (1 - ratios).clip(0)
    pulls = np.minimum(PULL_FACTOR * gains, 1) * np.minimum(lead_hours / PULL_RAMP_HOURS, 1)
    _, median, lower, upper = loads
    shifts = weights * np.minimum(lead_hours / RAMP_HOURS, 1) * (weather_loads - plain_loads)
    shifts += pulls * (plain_loads - median)
    max_shifts = MAX_SHIFT * (upper - lower)
    narrowing = NARROWING_FACTOR * gains
    return np.asarray(loads + shifts.clip(-max_shifts, max_shifts) - narrowing * (loads - median))
