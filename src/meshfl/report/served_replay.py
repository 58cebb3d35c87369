"""Replays the serving path at past origins, with no reading after each origin."""

from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from meshfl.learning.forecaster import (
    Forecaster,
    LoadDistribution,
    count_window_steps,
    find_new_sensors,
    forecast_loads,
)
from meshfl.learning.stages import run_stages
from meshfl.learning.window import slice_batch
from meshfl.readings.series import SeriesBatch


def replay_served_loads(
    series: SeriesBatch, origins: NDArray[np.intp], horizon: int, forecaster: Forecaster | None
) -> LoadDistribution:
    """Return the forecasts in kW from the columns `origins` of `series`."""
    step_count = count_window_steps(series.step_seconds)
    values = np.pad(series.values, [(0, 0), (step_count - 1, 0)], constant_values=np.nan)
    padded = replace(series, values=values, first_step=series.first_step - step_count + 1)
    loads = np.empty((len(LoadDistribution._fields), len(values), horizon, len(origins)), "float32")
    for index, origin in enumerate(origins.tolist()):
        batch = slice_batch(padded, slice(None), origin, origin + step_count)
        is_new_sensor = find_new_sensors(batch.values, batch.step_seconds)
        for is_new in set(is_new_sensor.tolist()):
            rows = is_new_sensor == is_new
            stages = forecast_loads(
                replace(batch, values=batch.values[rows]),
                horizon,
                None if is_new else forecaster,
                is_new=is_new,
            )
            loads[:, rows, :, index : index + 1] = run_stages(stages)
    return LoadDistribution(*loads)
