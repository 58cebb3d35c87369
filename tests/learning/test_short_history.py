"""A sensor that starts without history, against repeating its last reading."""

import numpy as np
import pytest

from tests.learning.support import create_buffer, create_workload, generate_loads, train_model

pytestmark = pytest.mark.filterwarnings("error")


def generate_smooth_load(day_count, slot_count, seed):
    random = np.random.default_rng(seed)
    angles = 2 * np.pi * (np.arange(day_count * slot_count) / slot_count + random.random())
    weather = random.normal(0, 0.006, len(angles)).cumsum()
    return 900 * (1 + 0.3 * np.sin(angles) + 0.15 * np.sin(2 * angles) + weather)


def forecast_histories(histories, step_seconds=900):
    """Return [history, mean or median, lead]."""
    workload = create_workload(create_buffer(histories, step_seconds))
    forecasts = workload.compute_forecasts(range(len(histories)), None)
    return np.array([[forecast.load_kw, forecast.median_kw] for forecast in forecasts])


@pytest.mark.parametrize(
    "loads", [np.random.default_rng(0).normal(900, 50, 12), generate_smooth_load(1, 96, 0)[:12]]
)
def test_a_sensor_has_a_forecast_near_its_load_from_the_first_reading(loads):
    forecasts = forecast_histories([loads[: count + 1] for count in range(12)])
    assert np.abs(forecasts / loads[:, None, None] - 1).max() < 0.2


@pytest.mark.parametrize("slot_count", [96, 24])
@pytest.mark.parametrize("days", [(0.5, 1), (1, 1.5), (1.5, 2), (2, 3)])
def test_a_new_sensor_beats_repeating_its_last_reading_at_every_lead(slot_count, days):
    stops = np.linspace(*np.multiply(days, slot_count), 8, endpoint=False, dtype=int)
    cases = [(generate_smooth_load(4, slot_count, s), stop) for s in range(12) for stop in stops]
    forecasts = forecast_histories([loads[:stop] for loads, stop in cases], 86_400 // slot_count)
    actual = np.array([loads[None, stop - 1 : stop + 4] for loads, stop in cases])
    persistence_errors = np.abs(actual[..., :1] - actual[..., 1:]).mean(axis=0)
    assert (np.abs(forecasts - actual[..., 1:]).mean(axis=0) < persistence_errors).all()


def test_the_first_hot_day_is_followed():
    loads = generate_smooth_load(4, 96, 0)
    loads[288:] *= np.linspace(1, 4, 96)
    stops = np.arange(340, 380)
    forecasts = forecast_histories([loads[:stop] for stop in stops])
    assert np.abs(forecasts[:, :, 0] / loads[stops, None] - 1).max() < 0.1


def test_a_load_transfer_is_followed_after_an_hour_and_not_repeated_the_next_day():
    loads = generate_smooth_load(2, 96, 0)
    loads[50:] += 600
    stops = np.array([54, 58, 50 + 96])
    forecasts = forecast_histories([loads[:stop] for stop in stops])
    assert np.abs(forecasts[:, :, 0] / loads[stops, None] - 1).max() < 0.1


def generate_flat_load(seed):
    """Return a week that drifts slowly, without a daily cycle."""
    changes = np.random.default_rng(seed).normal(0, 0.002, 7 * 96)
    return 900 * np.exp(np.convolve(changes, np.ones(8), "same").cumsum())


def test_a_young_sensor_does_not_follow_a_cluster_model_that_loses_to_its_last_reading():
    model = train_model(create_workload(create_buffer(generate_loads(6))), range(6), 5)
    cases = [(generate_flat_load(seed), stop) for seed in range(3) for stop in range(193, 670, 11)]
    workload = create_workload(create_buffer([loads[:stop] for loads, stop in cases]))
    medians = [f.median_kw[0] for f in workload.compute_forecasts(range(len(cases)), model)]
    newest, actual = np.array([loads[stop - 1 : stop + 1] for loads, stop in cases]).T
    assert np.abs(medians - actual).mean() < 1.05 * np.abs(newest - actual).mean()


def test_a_young_sensor_has_the_same_forecast_in_a_batch_with_older_ones():
    loads = generate_loads(2)
    loads[1] = np.append(np.full(7 * 96, np.nan), generate_flat_load(0))
    workload = create_workload(create_buffer(loads))
    expected = [workload.compute_forecast(device, None) for device in range(2)]
    assert workload.compute_forecasts(range(2), None) == expected


def test_a_new_sensor_on_a_random_walk_is_nearly_as_accurate_as_its_last_reading():
    walks = 900 + np.random.default_rng(0).normal(0, 10, (8, 192)).cumsum(axis=1)
    cases = [(loads, stop) for loads in walks for stop in range(24, 191, 2)]
    medians = forecast_histories([loads[:stop] for loads, stop in cases])[:, 1, 0]
    newest, actual = np.array([loads[stop - 1 : stop + 1] for loads, stop in cases]).T
    assert np.abs(medians - actual).mean() < 1.15 * np.abs(newest - actual).mean()


def test_a_young_sensor_does_not_keep_the_skew_of_its_first_days():
    cases = []
    for seed in range(4):
        loads = generate_smooth_load(4, 96, seed)
        loads[:160] *= 1 + np.random.default_rng(seed).exponential(0.2, 160) ** 2 * 3
        cases += [(loads, stop) for stop in range(193, 380, 5)]
    means = forecast_histories([loads[:stop] for loads, stop in cases])[:, 0, 0]
    newest, actual = np.array([loads[stop - 1 : stop + 1] for loads, stop in cases]).T
    assert np.abs(means - actual).mean() < 1.05 * np.abs(newest - actual).mean()


@pytest.mark.parametrize("stop", range(192, 288, 8))
def test_both_days_of_a_two_day_horizon_are_right_from_two_days_of_readings(stop):
    (loads,) = generate_loads(1, days=5)
    forecast = create_workload(create_buffer([loads[:stop]]), horizon=192).compute_forecast(0, None)
    day_means = np.reshape(forecast.load_kw, (2, 96)).mean(axis=1)
    assert day_means == pytest.approx([loads.mean()] * 2, rel=0.1)


@pytest.mark.parametrize("base_load", [0, 0.02, 10])
@pytest.mark.parametrize("day_count", [2, 5, 9])
def test_the_night_does_not_decide_the_next_day_of_a_young_solar_site(base_load, day_count):
    expected = base_load + np.minimum(50 * np.cos(np.arange(11 * 96) * np.pi / 48), 0)
    loads, stop = expected * np.random.default_rng(0).normal(1, 0.02, 11 * 96), 96 * day_count + 16
    model = train_model(create_workload(create_buffer([loads] * 3), horizon=96), range(3), 2)
    forecast = create_workload(create_buffer([loads[:stop]]), horizon=96).compute_forecast(0, model)
    assert forecast.load_kw == pytest.approx(expected[stop : stop + 96], abs=8)


@pytest.mark.parametrize("day_count", [2, 3, 5])
def test_a_sensor_without_a_signal_does_not_harm_a_young_cluster(day_count):
    loads, count = generate_loads(20, days=day_count + 2), 96 * day_count
    cases = [(row / row.mean(), stop) for row in loads[1:] for stop in range(count, count + 96, 19)]
    workload = create_workload(create_buffer([row[:stop] for row, stop in cases]))

    def measure_error(first_loads):
        buffer = create_buffer([first_loads, *loads[1:, :count]])
        model = train_model(create_workload(buffer), range(20), 5, member_count=16)
        medians = [f.median_kw for f in workload.compute_forecasts(range(len(cases)), model)]
        return np.abs(medians - np.array([row[stop : stop + 4] for row, stop in cases])).mean()

    random, limit = np.random.default_rng(0), 1.03 * measure_error(loads[0, :count])
    for faulty in (random.normal(0, 0.05, count), random.random(count) ** 30, np.ones(count)):
        assert measure_error(faulty) < limit
