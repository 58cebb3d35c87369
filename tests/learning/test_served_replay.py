import numpy as np
import pytest

from meshfl.protocol.settings import FleetSettings
from meshfl.readings.series import SeriesBatch
from meshfl.report.batch_evaluation import load_forecaster
from meshfl.report.served_replay import replay_served_loads
from tests.learning.support import (
    START_SECONDS,
    create_buffer,
    create_workload,
    generate_loads,
    train_model,
)

pytestmark = pytest.mark.filterwarnings("error")


def generate_appliance_loads(device_count, days):
    """Add a fixed two-hour program, which starts at random times, to each load."""
    random, loads = np.random.default_rng(0), generate_loads(device_count, days=days)
    for load in loads:
        program = load.mean() * random.choice([0.5, 2, 4], 8)
        load += np.convolve(random.random(len(load)) < 0.03, program)[: len(load)]
    return loads


def replay_loads(loads, origins, model, horizon=4, time_zone="UTC"):
    settings = FleetSettings(fleet_id="test", horizon=horizon, time_zone=time_zone)
    series = SeriesBatch(loads, START_SECONDS // 900, 900, time_zone)
    forecaster = load_forecaster(settings, "c1", model)
    return np.array(replay_served_loads(series, np.array(origins), horizon, forecaster))


@pytest.mark.parametrize("horizon", [4, 192])
def test_a_replayed_forecast_uses_no_later_reading(horizon):
    loads = generate_appliance_loads(3, 15)
    model = train_model(create_workload(create_buffer(loads), horizon=horizon), range(3), 4)
    # Clocks move forward on the 14th day.
    origins, altered = range(1149, 1240, 10), loads.copy()
    altered[:, 1200:] *= 0.6
    forecasts = [
        replay_loads(values, origins, model, horizon, "Europe/Zurich")[..., :6]
        for values in (loads, altered)
    ]
    np.testing.assert_array_equal(*forecasts)


@pytest.mark.parametrize("step_count", [1, 191, 192, 1000, 30 * 96])
def test_the_replay_equals_what_a_node_serves(step_count):
    loads = generate_appliance_loads(3, 30)
    model = train_model(create_workload(create_buffer(loads)), range(3), 4)
    served = create_workload(create_buffer(loads[:, :step_count])).compute_forecast(0, model)
    expected = [served.load_kw, served.median_kw, served.lower_kw, served.upper_kw]
    assert replay_loads(loads, [step_count - 1], model)[:, 0, :, 0].tolist() == expected
