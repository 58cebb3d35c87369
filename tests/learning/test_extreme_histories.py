"""The promises of a forecast hold for any history, step and horizon, with a trained network."""

import numpy as np
import pytest

from meshfl.learning.forecaster import MAX_FORECAST_PEAKS
from tests.learning.support import create_buffer, create_workload, list_adapter_rounds, train_model
from tests.learning.test_adaptation import get_adapter

pytestmark = pytest.mark.filterwarnings("error")

# Rounding to 8 significant bits raises a reading by at most this factor.
MAX_ROUNDING_RATIO = 1.004


def generate_histories(step_seconds):
    random, histories = np.random.default_rng(step_seconds), []
    for _ in range(16):
        levels = random.choice([np.nan, 0, 0, 1e-20, 1, 1, -1, 9e7], 8)
        lengths = (10 ** random.uniform(0, 3.4 if step_seconds < 3600 else 2.2, 8)).astype(int)
        noise = random.choice([0, 0.1, 3], 8).repeat(lengths) * random.normal(size=lengths.sum())
        histories.append(np.append(levels.repeat(lengths) * (1 + noise), 1))
    return histories


@pytest.mark.parametrize(
    ("step_seconds", "horizon"), [(60, 5), (900, 192), (5760, 4), (21_600, 8), (86_400, 1)]
)
def test_any_history_trains_the_network_and_gets_a_bounded_forecast(step_seconds, horizon):
    histories = generate_histories(step_seconds)
    workload = create_workload(create_buffer(histories, step_seconds), horizon=horizon)
    model = train_model(workload, range(16), 3)
    (round_number,) = list_adapter_rounds(workload, model)
    updates = list(filter(None, workload.compute_updates(range(16), model, round_number)))
    model = workload.aggregation.build_candidate(model, workload.aggregation.merge_updates(updates))
    assert get_adapter(workload, model).any()
    forecasts = workload.compute_forecasts(range(16), model)
    assert forecasts == [workload.compute_forecast(device, model) for device in range(16)]
    for forecast, history in zip(forecasts, histories, strict=True):
        loads = np.array(
            [forecast.load_kw, forecast.lower_kw, forecast.median_kw, forecast.upper_kw]
        )
        assert (np.diff(loads[1:], axis=0) >= 0).all()
        for sign in (1, -1):
            second_highest = np.sort(np.fmax(sign * history, 0))[-2]
            assert (sign * loads <= MAX_FORECAST_PEAKS * MAX_ROUNDING_RATIO * second_highest).all()
