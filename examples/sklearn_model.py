"""A custom day-ahead model: each device fits scikit-learn's Ridge, and its cluster averages them.

PYTHONPATH=examples meshfl simulate fleet --horizon 96 --model sklearn_model:RidgeModel --rounds 5
"""

import numpy as np
from sklearn.linear_model import Ridge

from meshfl.learning.arrays import Floats, stack_lags, stack_leads
from meshfl.learning.codec import Parameters
from meshfl.learning.model import ForecastModel
from meshfl.learning.window import LoadWindow

LAG_COUNT = 8


class RidgeModel(ForecastModel):
    """Forecasts the change from yesterday's load, from the newest such changes."""

    def create_parameters(self) -> Parameters:
        return {"weights": np.zeros((self.settings.horizon, LAG_COUNT), np.float32)}

    def predict_loads(self, parameters: Parameters, window: LoadWindow) -> Floats:
        earlier, features = build_inputs(window)
        return earlier + parameters["weights"] @ features

    def compute_updates(
        self, parameters: Parameters, window: LoadWindow, round_number: int
    ) -> Floats:
        earlier, features = build_inputs(window)
        targets, is_target = window.get_targets()
        changes = (targets - earlier) * is_target
        # The secret weights hide a single reading from the device that receives this update.
        sample_weights = window.get_training_origins() * window.draw_secret_weights() + 1e-9
        weights = [
            Ridge(fit_intercept=False).fit(inputs.T, outputs.T, row_weights).coef_.ravel()
            for inputs, outputs, row_weights in zip(features, changes, sample_weights, strict=True)
        ]
        return np.array(weights, np.float32) - parameters["weights"].ravel()


def build_inputs(window: LoadWindow) -> tuple[Floats, Floats]:
    """Return yesterday's load at each target, and the newest changes from yesterday's load.

    They are [device, lead, origin] and [device, lag, origin].
    """
    day_steps, step_count = window.calendar.slot_count, window.loads.shape[1]
    # A horizon of over a day needs the day before yesterday.
    lag = -(-window.horizon // day_steps) * day_steps
    earlier = np.pad(window.loads, [(0, 0), (lag, 0)], mode="edge")
    features = stack_lags(window.loads - earlier[:, :step_count], LAG_COUNT)
    return stack_leads(earlier, window.horizon)[..., :step_count], features
