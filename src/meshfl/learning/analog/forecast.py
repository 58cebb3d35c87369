"""Forecasts in kW from a batch of readings. The caller rounds readings and bounds the result."""

from dataclasses import replace

import numpy as np

from meshfl.learning.analog.cluster_expert import (
    MODEL_SCORED_LEAD,
    MODEL_SCORED_STEPS,
    select_model_forecasts,
)
from meshfl.learning.analog.inputs import build_inputs, select_leads
from meshfl.learning.analog.network import LOWER, apply_network
from meshfl.learning.analog.windows import Indexes, count_history_columns, cut_windows
from meshfl.learning.arrays import Floats
from meshfl.learning.calendar import count_slots
from meshfl.learning.codec import Parameters
from meshfl.learning.window import MIN_SCALE_KW, slice_batch
from meshfl.readings.series import SeriesBatch

MODEL_ORIGIN_COUNT = MODEL_SCORED_STEPS + MODEL_SCORED_LEAD + 1
# Larger chunks would exceed the processor's cache, and raise the peak memory of a node.
_MAX_CHUNK_ROWS, _MAX_CHUNK_LEADS, _BLOCK_LEADS = 24, 800, 32
_MAX_CLOCK_CHANGE_SECONDS = 7200


def count_history_steps(step_seconds: int) -> int:
    """Return how many of the newest steps can affect a forecast."""
    column_count = count_history_columns(count_slots(step_seconds))
    return column_count - -_MAX_CLOCK_CHANGE_SECONDS // step_seconds


def forecast_loads(
    parameters: Parameters,
    batch: SeriesBatch,
    horizon: int,
    model_forecasts: Floats | None = None,
    origins: Indexes | None = None,
) -> Floats:
    """Return [output, row, lead]: the mean, the median, and the 10% and 90% quantiles.

    `origins` holds each row's origin column, by default the last; later columns have no effect.
    `model_forecasts` is [row, horizon, MODEL_ORIGIN_COUNT]: the forecasts of the cluster's model in
    kW from the steps up to the origin, or NaN.
    """
    row_count, step_count = batch.values.shape
    origins = np.full(row_count, step_count - 1) if origins is None else origins
    forecasts = np.empty((4, row_count, horizon), np.float32)
    chunk_size = min(_MAX_CHUNK_ROWS, max(_MAX_CHUNK_LEADS // horizon, 1))
    for first_row in range(0, row_count, chunk_size):
        rows = slice(first_row, first_row + chunk_size)
        start = max(int(origins[rows].min()) + 1 - count_history_steps(batch.step_seconds), 0)
        chunk = slice_batch(batch, rows, start, int(origins[rows].max()) + 1)
        columns = origins[rows] - start
        # When clocks move back, a later step would replace an earlier one in the window.
        is_past = np.arange(chunk.values.shape[1]) <= columns[:, None]
        chunk = replace(chunk, values=np.where(is_past, chunk.values, np.float32(np.nan)))
        windows = cut_windows(chunk, np.arange(len(columns)), columns, horizon)
        model = None if model_forecasts is None else select_model_forecasts(model_forecasts[rows])
        inputs = build_inputs(windows, windows.lead_offsets, model)
        # Readings that are all 0 or missing have no scale.
        scales = np.where(np.abs(inputs.scales) > MIN_SCALE_KW, inputs.scales, 0)
        blocks = [
            apply_network(parameters, select_leads(inputs, slice(start, start + _BLOCK_LEADS)))[0]
            for start in range(0, horizon, _BLOCK_LEADS)
        ]
        loads = np.concatenate(blocks, 1) * scales[:, None, None]
        # A negative scale swaps the quantiles.
        loads[..., LOWER:].sort()
        forecasts[:, rows] = np.moveaxis(loads, -1, 0)
    return forecasts
