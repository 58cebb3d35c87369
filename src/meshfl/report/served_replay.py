"""Replays the serving path at past origins, with no reading after each origin."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import replace
from itertools import repeat

import numpy as np
from numpy.typing import NDArray

from meshfl.learning.calendar import build_calendar
from meshfl.learning.forecaster import (
    Forecaster,
    LoadDistribution,
    count_window_steps,
    find_new_sensors,
    forecast_with_sources,
)
from meshfl.learning.peaks import Peak, estimate_peaks
from meshfl.learning.stages import run_stages
from meshfl.learning.weather.zone_weather import ZoneWeather
from meshfl.readings.series import SeriesBatch

# Devices times origins per call. A call has the fixed cost of a few forecasts.
_BATCH_FORECAST_COUNT = 96


def replay_served_loads(
    series: SeriesBatch,
    origins: NDArray[np.intp],
    horizon: int,
    forecaster: Forecaster | None,
    weathers: Sequence[ZoneWeather | None] = (),
) -> LoadDistribution:
    """Return the forecasts in kW from the columns `origins` of `series`.

    `weathers` is empty, or has that of each row.
    """
    return replay_served_forecasts(series, origins, horizon, forecaster, weathers)[0]


def replay_served_forecasts(
    series: SeriesBatch,
    origins: NDArray[np.intp],
    horizon: int,
    forecaster: Forecaster | None,
    weathers: Sequence[ZoneWeather | None] = (),
) -> tuple[LoadDistribution, NDArray[np.object_]]:
    """Return the result of replay_served_loads, and [device, origin]: `weather_issue_time`."""
    issue_times = np.full((len(series.values), len(origins)), None)
    step_count = count_window_steps(series.step_seconds)
    values = np.pad(series.values, [(0, 0), (step_count - 1, 0)], constant_values=np.nan)
    first_step = series.first_step - step_count + 1
    # By the bytes of a mask of the new sensors, the indexes of the origins that have it.
    groups = defaultdict(list)
    for index, origin in enumerate(origins):
        is_new_sensor = find_new_sensors(values[:, origin:][:, :step_count], series.step_seconds)
        groups[is_new_sensor.tobytes()].append(index)
    loads = np.empty((len(LoadDistribution._fields), len(values), horizon, len(origins)), "float32")
    for mask, indexes in groups.items():
        for is_new in map(bool, set(mask)):
            rows = np.flatnonzero(np.frombuffer(mask, np.bool_) == is_new)
            part_count = min(-(-len(rows) * len(indexes) // _BATCH_FORECAST_COUNT), len(indexes))
            for part in np.array_split(indexes, part_count):
                start, stop = origins[part].min(), origins[part].max() + step_count
                batch = replace(
                    series, values=values[rows, start:stop], first_step=first_step + int(start)
                )
                columns = (origins[part] - start + step_count - 1).tolist()
                stages = forecast_with_sources(
                    batch,
                    columns,
                    horizon,
                    None if is_new else forecaster,
                    is_new=is_new,
                    weathers=[weathers[row] for row in rows.tolist() if weathers],
                )
                results, _, outcomes = run_stages(stages)
                loads[:, rows[:, None], :, part] = np.array(results).transpose(1, 3, 0, 2)
                times = np.array([outcome.issue_time for outcome in outcomes], object)
                issue_times[rows[:, None], part] = times.reshape(len(part), -1).T
    return LoadDistribution(*loads), issue_times


def replay_peaks(
    series: SeriesBatch, origins: NDArray[np.intp], loads: LoadDistribution
) -> Iterator[tuple[int, int, Peak]]:
    """Yield the row, the index in `origins` and the peak of each of the replayed `loads`."""
    step_seconds, outputs = series.step_seconds, np.array(loads)
    for index, origin in enumerate(origins.tolist()):
        values = series.values[:, : origin + 1][:, -count_window_steps(step_seconds) :]
        is_new_sensor = find_new_sensors(values, step_seconds)
        first_step = series.first_step + origin + 1 - values.shape[1]
        timing = step_seconds, series.time_zone, series.holidays
        calendar = build_calendar(first_step, values.shape[1] + outputs.shape[2], *timing)
        for is_new in set(is_new_sensor.tolist()):
            rows = np.flatnonzero(is_new_sensor == is_new)
            part = LoadDistribution(*outputs[..., index : index + 1][:, rows])
            peaks = estimate_peaks(
                part, values[rows], step_seconds, is_new=is_new, calendar=calendar
            )
            yield from zip(rows.tolist(), repeat(index), peaks)
