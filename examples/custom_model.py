"""A custom forecast model: a linear filter on recent changes, trained by federated averaging.

meshfl generate fleet --devices 200
PYTHONPATH=examples meshfl simulate fleet --model custom_model:TrendModel --rounds 5 --report r.json
"""

import numpy as np

from meshfl.learning.arrays import Floats, stack_lags
from meshfl.learning.codec import Parameters
from meshfl.learning.model import ForecastModel
from meshfl.learning.window import LoadWindow

LAG_COUNT = 12
LOCAL_STEP_COUNT = 10
LEARNING_RATE = 0.1


class TrendModel(ForecastModel):
    def create_parameters(self) -> Parameters:
        # Zero weights forecast that the last load persists.
        return {"weights": np.zeros((self.settings.horizon, LAG_COUNT), np.float32)}

    def predict_loads(self, parameters: Parameters, window: LoadWindow) -> Floats:
        return window.loads[:, None] + parameters["weights"] @ build_features(window)

    def compute_updates(
        self, parameters: Parameters, window: LoadWindow, round_number: int
    ) -> Floats:
        """Descend the absolute error on every device at once, and return the weight changes."""
        features = build_features(window)
        targets, is_target = window.get_targets()
        origins = window.get_training_origins()[:, None]
        shares = is_target * origins / np.maximum(origins.sum(axis=2, keepdims=True), 1)
        errors = targets - self.predict_loads(parameters, window)
        deltas = np.zeros((len(features), *parameters["weights"].shape), np.float32)
        for _ in range(LOCAL_STEP_COUNT):
            deltas += LEARNING_RATE * (np.sign(errors - deltas @ features) * shares) @ features.mT
        return deltas.reshape(len(deltas), -1)


def build_features(window: LoadWindow) -> Floats:
    """Return [device, lag, origin]: the change of the load at each of the last steps."""
    lags = stack_lags(window.loads, LAG_COUNT + 1)
    return lags[:, :-1] - lags[:, 1:]
