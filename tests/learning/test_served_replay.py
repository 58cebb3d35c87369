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
    return replay_served_loads(settings, series, origins, load_forecaster(settings, "c1", model))


@pytest.mark.parametrize("horizon", [4, 192])
def test_a_replayed_forecast_uses_no_later_reading(horizon):
    loads = generate_appliance_loads(3, 15)
    model = train_model(create_workload(create_buffer(loads), horizon=horizon), range(3), 4)
    # Clocks move forward on the 14th day.
    origins, altered = range(1150, 1240), loads.copy()
    altered[:, 1200:] *= 0.6
    forecasts = [
        np.array(replay_loads(values, origins, model, horizon, "Europe/Zurich"))[..., :50]
        for values in (loads, altered)
    ]
    np.testing.assert_array_equal(*forecasts)


def test_the_replay_equals_what_a_node_serves_right_after_a_fit():
    loads = generate_appliance_loads(3, 30)
    workload = create_workload(create_buffer(loads))
    model, step_count = train_model(workload, range(3), 4), loads.shape[1]
    served = workload.compute_forecast(0, model)
    replayed = np.array(replay_loads(loads, range(step_count - 1, step_count), model))[:, 0, :, 0]
    expected = [served.load_kw, served.median_kw, served.lower_kw, served.upper_kw]
    np.testing.assert_allclose(replayed, expected, rtol=1e-5)
