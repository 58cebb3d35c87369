"""Turns a model's output into forecasts in kW. Nodes and offline evaluation share this path."""

from dataclasses import dataclass

import numpy as np

from meshfl.learning import correction
from meshfl.learning.arrays import Floats, stack_lags
from meshfl.learning.codec import Parameters
from meshfl.learning.linear import LinearModel
from meshfl.learning.model import ForecastModel
from meshfl.learning.training import has_enough_history
from meshfl.learning.window import (
    MAX_SCALED_LOAD,
    WINDOW_STEPS,
    LoadWindow,
    build_window,
    slice_batch,
)
from meshfl.protocol.settings import FleetSettings
from meshfl.readings.series import SeriesBatch

# The correction learns from this many of the newest steps.
CORRECTION_WINDOW_STEPS = 2 * WINDOW_STEPS
# Fallback forecasts are rounded to a geometric grid with this ratio between neighboring values.
FALLBACK_GRID_RATIO = 1.02
_LEVEL_STEP_COUNT = 8


@dataclass(frozen=True, slots=True)
class Forecaster:
    model: ForecastModel
    parameters: Parameters

    def predict_scaled_loads(self, window: LoadWindow) -> Floats:
        """Return the model's forecasts, made finite and bounded."""
        forecasts = np.asarray(self.model.predict_loads(self.parameters, window), np.float32)
        limit = np.float32(2 * MAX_SCALED_LOAD)
        return np.fmax(np.fmin(forecasts, limit), -limit)

    def fit_correction(self, batch: SeriesBatch) -> Floats:
        """Return each device's correction weights, which are 0 if its history is too short."""
        stop = batch.values.shape[1]
        recent = slice_batch(batch, slice(None), stop - CORRECTION_WINDOW_STEPS, stop)
        window = build_window(recent, self.model.settings.horizon, is_training=True)
        weights = correction.fit_correction(window, self.predict_scaled_loads(window))
        weights[~has_enough_history(window)] = 0
        return weights

    def forecast_next_loads(self, batch: SeriesBatch, correction_weights: Floats) -> Floats:
        """Return the corrected forecast in kW from the last step of `batch`, [device, horizon]."""
        window = build_window(batch, self.model.settings.horizon, is_training=False)
        forecasts = self.predict_scaled_loads(window)
        corrected = correction.apply_correction(correction_weights, window, forecasts)
        return convert_to_kilowatts(corrected, window, batch)[:, :, -1]


def convert_to_kilowatts(forecasts: Floats, window: LoadWindow, batch: SeriesBatch) -> Floats:
    """Undo the scaling. Load that clipping hid from the model is assumed to persist, mostly."""
    limits = window.scales[:, None] * np.float32(MAX_SCALED_LOAD)
    readings = np.where(window.observed > 0, batch.values, np.float32(0))
    excess = readings - readings.clip(-limits, limits)
    persistent_excess = np.float32(0.9) * stack_lags(excess, 2).mean(axis=1, keepdims=True)
    return np.asarray(forecasts * window.scales[:, None, None] + persistent_excess)


def forecast_fallback_loads(settings: FleetSettings, batch: SeriesBatch) -> Floats:
    """Forecast in kW from the last step of a one-device `batch`, without a cluster model.

    The initial linear model fits itself to the device. With too short a history the forecast is
    the recent mean. Rounding keeps even a constant load or a single reading from being repeated.
    """
    window = build_window(batch, settings.horizon, is_training=False)
    if has_enough_history(window)[0]:
        model = LinearModel(settings)
        forecasts = Forecaster(model, model.create_parameters()).predict_scaled_loads(window)
        loads = convert_to_kilowatts(forecasts, window, batch)[0, :, -1]
    else:
        readings = batch.values[0, window.observed[0] > 0]
        loads = np.full(settings.horizon, readings[-_LEVEL_STEP_COUNT:].mean(), np.float32)
    exponents = np.log(np.maximum(np.abs(loads), 1e-30)) / np.log(FALLBACK_GRID_RATIO)
    rounded = np.sign(loads) * FALLBACK_GRID_RATIO ** (np.floor(exponents) + 0.5)
    return np.asarray(rounded, np.float32)
