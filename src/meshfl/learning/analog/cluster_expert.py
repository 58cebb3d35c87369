"""The cluster's model as one more expert. Its recent errors show how far to trust it."""

from typing import NamedTuple

import numpy as np

from meshfl.learning.analog.history import History, clip_scaled_loads
from meshfl.learning.analog.reductions import compute_mean, split_columns
from meshfl.learning.arrays import Floats

# The model is scored on this many of the newest steps, at the first lead and at this one.
MODEL_SCORED_STEPS, MODEL_SCORED_LEAD = 20, 4
MODEL_FEATURE_COUNT = 4


class ModelForecasts(NamedTuple):
    """In kW. NaN means that there is no forecast."""

    # [row, lead]
    future: Floats
    # [row, 2, MODEL_SCORED_STEPS]: of the newest steps, at the two scored leads.
    past: Floats


def select_model_forecasts(forecasts: Floats) -> ModelForecasts:
    """`forecasts` is [row, horizon, origin], and its last origin is that of the row."""
    leads = 1, min(MODEL_SCORED_LEAD, forecasts.shape[1])
    past = [forecasts[:, lead - 1, -lead - MODEL_SCORED_STEPS : -lead] for lead in leads]
    return ModelForecasts(forecasts[:, :, -1], np.stack(past, 1))


def describe_model(history: History, model: ModelForecasts | None) -> tuple[Floats, list[Floats]]:
    """Return the model's compressed forecasts, and its lead features."""
    if model is None:
        missing = np.full_like(history.newest, np.nan)
        return missing, [missing] * MODEL_FEATURE_COUNT
    loads = np.arcsinh(clip_scaled_loads(model.future / history.scales[:, None]))
    past = np.arcsinh(clip_scaled_loads(model.past / history.scales[:, None, None]))
    errors = history.past_loads[:, None, -MODEL_SCORED_STEPS:] - past
    return loads, [
        (loads == loads).astype(np.float32),
        *split_columns(history.encode_magnitude(compute_mean(np.abs(errors)))),
        history.encode_difference(errors[:, 0, -1:]),
    ]
