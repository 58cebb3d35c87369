"""The private model answers while the cluster's is clearly worse on a device's recent readings."""

import numpy as np
import pytest

from meshfl.learning.forecaster import Forecaster
from meshfl.learning.registry import load_model
from meshfl.protocol.settings import FleetSettings
from meshfl.readings.series import SeriesBatch
from meshfl.report.served_replay import replay_served_loads
from tests.learning.support import (
    START_SECONDS,
    create_buffer,
    create_workload,
    generate_loads,
    train_model,
)
from tests.learning.test_adaptation import DEVICES, build_successor, generate_appliance_loads

pytestmark = pytest.mark.filterwarnings("error")

FALSE_MODEL = "tests.support.false_adapter:FalseAdapterModel"


def create_false_cluster(loads, step_seconds=900, **options):
    workload = create_workload(create_buffer(loads, step_seconds), model=FALSE_MODEL, **options)
    return workload, train_model(workload, range(len(loads)))


def list_sources(workload, device_count, model):
    return [forecast.source for forecast in workload.compute_forecasts(range(device_count), model)]


def test_the_guard_removes_most_of_the_harm_of_false_updates(monkeypatch):
    loads = generate_appliance_loads(len(DEVICES), 17)
    workload = create_workload(create_buffer(loads[:, : 15 * 96]))
    model = train_model(workload, DEVICES, 3)
    for step_number in range(1, 9):
        model = build_successor(workload, model, step_number, np.negative)
    cases = [(row / row.mean(), stop) for row in loads for stop in range(15 * 96, 16 * 96, 5)]
    workload = create_workload(create_buffer([row[:stop] for row, stop in cases]))

    def measure_error(version):
        medians = [f.median_kw for f in workload.compute_forecasts(range(len(cases)), version)]
        return np.abs(medians - np.array([row[stop : stop + 4] for row, stop in cases])).mean()

    private_error, guarded_error = measure_error(None), measure_error(model)
    monkeypatch.setattr("meshfl.learning.guard.MIN_HISTORY_DAYS", 100)
    assert measure_error(model) > 1.3 * private_error
    assert guarded_error < 1.05 * private_error


@pytest.mark.parametrize(("step_seconds", "horizon"), [(900, 4), (900, 192), (3600, 24)])
def test_a_guarded_forecast_is_the_private_one_alone_and_in_a_batch(step_seconds, horizon):
    loads = generate_loads(3, 15, step_seconds)
    workload, model = create_false_cluster(loads, step_seconds, horizon=horizon)
    expected = workload.compute_forecasts(range(3), None)
    assert workload.compute_forecasts(range(3), model) == expected
    assert [workload.compute_forecast(device, model) for device in range(3)] == expected


def test_the_guard_needs_14_days_of_readings():
    loads = generate_loads(2, 14)
    loads[0, 0] = np.nan
    workload, model = create_false_cluster(loads)
    assert list_sources(workload, 2, model) == ["cluster", "local"]


def test_gaps_and_a_faulty_reading_do_not_disable_the_guard():
    loads = generate_loads(3, 20)
    loads[0, -300:-2], loads[1, -100:-1:3], loads[2, -12:-4] = np.nan, np.nan, 1e6 + np.arange(8)
    workload, model = create_false_cluster(loads)
    assert list_sources(workload, 3, model) == ["local"] * 3


def test_a_sound_model_keeps_answering():
    loads = generate_appliance_loads(12, 17)
    model = train_model(create_workload(create_buffer(loads[:, : 14 * 96])), range(12), 17)
    histories = [row[:stop] for row in loads for stop in range(15 * 96, 17 * 96, 23)]
    workload = create_workload(create_buffer(histories))
    assert set(list_sources(workload, len(histories), model)) == {"cluster"}


def test_a_report_replays_the_guard():
    loads, stops = generate_loads(2, 15), np.array([13 * 96, 14 * 96 + 5, 15 * 96])
    workload, model = create_false_cluster(loads)
    forecaster = Forecaster(
        load_model(FleetSettings(fleet_id="", model=FALSE_MODEL)),
        workload.aggregation.decode_model(model),
    )
    series = SeriesBatch(loads, START_SECONDS // 900, 900, "UTC")
    replayed = replay_served_loads(series, stops - 1, 4, forecaster)
    for index, stop in enumerate(stops):
        served = create_workload(create_buffer(loads[:, :stop]), model=FALSE_MODEL)
        forecasts = served.compute_forecasts(range(2), model)
        assert [f.median_kw for f in forecasts] == replayed.median[..., index].tolist()
