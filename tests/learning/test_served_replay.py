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


def test_the_replay_equals_what_a_node_serves():
    loads, origins = generate_appliance_loads(3, 32), [1, 190, 191, 250, 1000, 1001, 32 * 96 - 1]
    model = train_model(create_workload(create_buffer(loads)), range(3), 4)
    loads[1, 2:100] = np.nan
    replayed = replay_loads(loads, origins, model).transpose(3, 1, 0, 2)
    for origin, actual in zip(origins, replayed.tolist(), strict=True):
        workload = create_workload(create_buffer(loads[:, : origin + 1]))
        served = workload.compute_forecasts(range(3), model)
        assert actual == [[f.load_kw, f.median_kw, f.lower_kw, f.upper_kw] for f in served]
