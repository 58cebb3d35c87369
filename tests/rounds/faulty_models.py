"""Custom models that misbehave, for real nodes to load."""

import os
import time
from pathlib import Path

import numpy as np

from examples.custom_model import TrendModel

# The solve raises an exception while the file that this variable names exists.
FAILURE_PATH_VARIABLE = "FAULTY_MODEL_FAILURE_PATH"


class FailingSolveModel(TrendModel):
    def apply_update(self, parameters, mean_update, device_count):
        if Path(os.environ[FAILURE_PATH_VARIABLE]).exists():
            raise ValueError("array must not contain infs or NaNs")
        return super().apply_update(parameters, mean_update, device_count)


class WorseningModel(TrendModel):
    """Its offset, and with it its error, grows by 5% a round."""

    def create_parameters(self):
        return {**super().create_parameters(), "offset": np.ones(1, np.float32)}

    def predict_loads(self, parameters, window):
        return super().predict_loads(parameters, window) + parameters["offset"]

    def apply_update(self, parameters, mean_update, device_count):
        return {**parameters, "offset": 1.05 * parameters["offset"]}


class PositiveLoadModel(TrendModel):
    """Its update is NaN on a device whose loads are all negative."""

    def compute_updates(self, parameters, window, round_number):
        updates = super().compute_updates(parameters, window, round_number)
        updates[window.loads.max(axis=1) < 0] = np.nan
        return updates


class OversizedModel(TrendModel):
    def create_parameters(self):
        return {"weights": np.zeros(600_000, np.float32)}


class NotFiniteModel(TrendModel):
    """Its forecasts are NaN on a device whose loads are all negative."""

    def predict_loads(self, parameters, window):
        forecasts = super().predict_loads(parameters, window)
        forecasts[window.loads.max(axis=1) < 0] = np.nan
        return forecasts


class CrashingModel(TrendModel):
    def compute_updates(self, parameters, window, round_number):
        os._exit(3)


def wait_for_removal():
    path = Path(os.environ[FAILURE_PATH_VARIABLE])
    if path.exists():
        path.write_text("started")
    while path.exists():
        time.sleep(0.05)


class SlowModel(TrendModel):
    """An update lasts while the failure file exists, and writes to that file when it starts."""

    def compute_updates(self, parameters, window, round_number):
        wait_for_removal()
        return super().compute_updates(parameters, window, round_number)


class SlowSolveModel(TrendModel):
    """Like SlowModel, in `apply_update`."""

    def apply_update(self, parameters, mean_update, device_count):
        wait_for_removal()
        return super().apply_update(parameters, mean_update, device_count)


class SlowForecastModel(TrendModel):
    """Like SlowModel, in a served forecast."""

    def predict_newest_loads(self, parameters, window, origin_count):
        wait_for_removal()
        return super().predict_newest_loads(parameters, window, origin_count)
