"""A device's score of the forecasts for its newest day of readings."""

from functools import partial

import numpy as np
import pytest

from meshfl.learning.live_accuracy import score_forecasts, select_readings
from meshfl.learning.stages import run_stages
from tests.learning.support import START_SECONDS, create_buffer, create_workload, generate_loads


def compute_scores(loads, horizon=4, step_seconds=900):
    buffer = create_buffer(loads, step_seconds)
    workload, scores = create_workload(buffer, horizon=horizon), []
    for device in range(len(loads)):
        readings = select_readings(buffer.build_repeated_window(device), step_seconds)
        replay_forecast = partial(workload.replay_forecast, device, model=None)
        scores.append(readings and run_stages(score_forecasts(readings, horizon, replay_forecast)))
    return scores


def test_a_replayed_forecast_is_the_one_that_was_served():
    loads = generate_loads(1)
    served = create_workload(create_buffer(loads[:, :-50])).compute_forecast(0, None)
    stop_step = START_SECONDS // 900 + loads.shape[1] - 50
    assert create_workload(create_buffer(loads)).replay_forecast(0, stop_step, None) == served


def test_the_mean_score_estimates_that_of_all_origins():
    loads = generate_loads(24, days=7)
    devices, terms = range(len(loads)), []
    for stop in range(loads.shape[1] - 96, loads.shape[1] - 3, 3):
        forecasts = create_workload(create_buffer(loads[:, :stop])).compute_forecasts(devices, None)
        mean, median, lower, upper = np.swapaxes(
            [(f.load_kw, f.median_kw, f.lower_kw, f.upper_kw) for f in forecasts], 0, 1
        )
        actual, scales = loads[:, stop : stop + 4], loads[:, -96:].mean(axis=1, keepdims=True)
        errors = [abs(median - actual), abs(loads[:, stop - 1 : stop] - actual), mean - actual]
        terms.append([*(errors / scales), (lower <= actual) & (actual <= upper)])
    served_error, persistence_error, bias, coverage = np.mean(terms, axis=(0, 2, 3))
    estimates = np.mean(compute_scores(loads), axis=0)
    assert estimates[:2] == pytest.approx([served_error, persistence_error], rel=0.15)
    assert estimates[2] == pytest.approx(bias, abs=0.015)
    assert estimates[3] == pytest.approx(coverage, abs=0.08)


@pytest.mark.parametrize(("horizon", "step_seconds"), [(4, 900), (96, 900), (1, 3600), (2, 86_400)])
def test_only_the_newest_readings_count(horizon, step_seconds):
    scored_count = max(86_400 // step_seconds, 24)
    loads = np.float32(50 + np.random.default_rng(1).normal(size=(6, 8 * scored_count)))
    noisy = loads.copy()
    noisy[:, -scored_count:] += 8 * (loads[:, -scored_count:] - 50)
    steady_error, noisy_error = (
        np.mean(compute_scores(values, horizon, step_seconds), axis=0)[0]
        for values in (loads, noisy)
    )
    assert steady_error == pytest.approx(0.8 / 50, rel=0.4)
    assert noisy_error > 5 * steady_error


def test_a_score_is_scale_free_and_reveals_only_rounded_readings_of_full_hours():
    loads = generate_loads(8, days=5)
    scores = compute_scores(loads)
    altered = (loads.view(np.uint32) ^ np.uint32(0xFFFF)).view(np.float32)
    assert compute_scores(np.hstack([altered, 3 * loads[:, -3:]])) == scores
    errors = [np.mean(values, axis=0)[0] for values in (scores, compute_scores(1000 * loads))]
    assert errors[1] == pytest.approx(errors[0], rel=0.3)


def test_any_changed_reading_draws_other_origins_and_weights():
    loads = np.repeat(generate_loads(1, days=5), 2, axis=0)
    loads[1, 0] *= 1.01
    first, second = compute_scores(loads)
    assert first.persistence_error != pytest.approx(second.persistence_error, rel=0.01)


def test_the_errors_do_not_tell_that_the_load_has_doubled():
    loads = generate_loads(16, days=14)
    doubled = loads * np.where(np.arange(loads.shape[1]) < 11 * 96, 1, 2)
    usual, higher = (np.mean(compute_scores(values), axis=0) for values in (loads, doubled))
    assert higher[1] == pytest.approx(usual[1], rel=0.2)


def test_few_readings_have_no_score():
    loads = generate_loads(4, days=5)
    loads[0, : -3 * 96 + 8] = loads[1, -96:-40] = loads[2] = np.nan
    loads[3, -96:-56] = np.nan
    assert [score is None for score in compute_scores(loads)] == [True, True, True, False]


def test_faulty_readings_give_a_bounded_score():
    loads = generate_loads(3, days=5)
    loads[0, -96:], loads[1], loads[2, -96::2] = 1e4 * loads[0, -96:], 0, 1e30
    scores = compute_scores(loads)
    assert np.abs(scores).max() <= 4
    assert scores[1] == (0, 0, 0, pytest.approx(1, abs=0.2))


def test_no_replayed_forecast_of_an_hourly_meter_has_seen_its_target():
    hourly = np.float32(50 + 5 * np.random.default_rng(1).normal(size=(32, 14 * 24)))
    loads = np.full((len(hourly), 4 * hourly.shape[1]), np.nan, np.float32)
    loads[:, ::4] = hourly
    expected = np.abs(np.diff(hourly[:, -25:])).mean() / 50
    assert np.mean(compute_scores(loads), axis=0)[1] == pytest.approx(expected, rel=0.12)
