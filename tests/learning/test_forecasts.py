import numpy as np
import pytest

from meshfl.learning.calendar import build_calendar
from tests.learning.support import (
    START_SECONDS,
    create_buffer,
    create_workload,
    generate_loads,
    train_model,
)

pytestmark = pytest.mark.filterwarnings("error")


@pytest.mark.parametrize("name", ["linear", "mlp"])
@pytest.mark.parametrize(("step_seconds", "horizon"), [(900, 1), (900, 96), (1800, 7), (3600, 24)])
@pytest.mark.parametrize("sign", [1, -1])
def test_a_forecast_is_close_to_the_next_readings(name, step_seconds, horizon, sign):
    loads = sign * generate_loads(6, step_seconds=step_seconds)
    history = loads[:, :-horizon].copy()
    history[:, 5:-1:17] = np.nan
    workload = create_workload(create_buffer(history, step_seconds), model=name, horizon=horizon)
    origin = START_SECONDS + (history.shape[1] - 1) * step_seconds
    for model, source in [(train_model(workload, range(6)), "cluster"), (None, "local")]:
        forecast = workload.compute_forecast(0, model)
        assert (forecast.source, forecast.origin) == (source, origin)
        assert forecast.timestamps == [origin + (k + 1) * step_seconds for k in range(horizon)]
        assert np.abs(forecast.load_kw - loads[0, -horizon:]).mean() < 0.1 * np.abs(loads[0]).mean()


def test_a_posted_reading_enters_the_next_forecast_and_the_next_update():
    loads = generate_loads(4)
    timestamp = START_SECONDS + loads.shape[1] * 900
    first_loads = []
    for factor in (0.9, 1.2, 10, 1000):
        buffer = create_buffer(loads)
        workload = create_workload(buffer)
        model = train_model(workload, range(4))
        workload.compute_forecast(0, model)
        update = workload.compute_updates([0], model, 2)
        buffer.add_readings(0, [timestamp], [factor * loads[0, -1]])
        forecast = workload.compute_forecast(0, model)
        assert forecast.origin == timestamp
        assert workload.compute_updates([0], model, 2) != update
        first_loads.append(forecast.load_kw[0])
    assert (np.diff(first_loads) > 0).all()


@pytest.mark.parametrize("reading_count", [1, 2, 9, 96, 150, 200, 700])
@pytest.mark.parametrize("is_constant", [False, True])
def test_a_forecast_repeats_no_reading(reading_count, is_constant):
    members = generate_loads(3)
    readings = np.full(reading_count, 12.5) if is_constant else members[0, :reading_count]
    workload = create_workload(create_buffer([*members, readings]))
    for model in (None, train_model(workload, range(3))):
        forecast = np.array(workload.compute_forecast(3, model).load_kw)
        assert not np.isclose(forecast[:, None], readings, rtol=1e-6).any()
        assert np.abs(forecast / readings[-1] - 1).max() < 0.5


def test_a_device_without_valid_readings_has_no_forecast():
    workload = create_workload(create_buffer([[], [np.nan, np.inf]]))
    assert [workload.compute_forecast(device, None) for device in (0, 1)] == [None, None]


def test_a_reading_after_a_long_gap_gives_a_forecast_of_its_magnitude():
    loads = generate_loads(3)
    buffer = create_buffer(loads)
    workload = create_workload(buffer)
    model = train_model(workload, range(3))
    buffer.add_readings(0, [START_SECONDS + 60 * 86_400], [loads[0, 0]])
    np.testing.assert_allclose(workload.compute_forecast(0, model).load_kw, loads[0, 0], rtol=0.3)
    assert workload.compute_updates([0], model, 2) != [None]


def test_calendar_slots_follow_local_time_across_a_clock_change():
    calendar = build_calendar(START_SECONDS // 3600, 15 * 24, 3600, "Europe/Zurich")
    slots_at_utc_midnight = calendar.cells[::24] % 24
    assert slots_at_utc_midnight.tolist() == [1] * 14 + [2]
    assert calendar.weekdays[:8].tolist() == [0, 1, 2, 3, 4, 5, 6, 0]
