"""The peak of a horizon, and the probability of an overload."""

import numpy as np
import pytest

from meshfl.learning.forecaster import MAX_FORECAST_PEAKS, LoadDistribution
from meshfl.learning.peaks import estimate_peaks
from tests.learning.support import create_buffer, create_workload, generate_loads, train_model

# The 90% quantile of the standard normal distribution.
NORMAL_QUANTILE = 1.2816


def compute_forecasts(loads, horizon=96, model=None):
    workload = create_workload(create_buffer(loads), horizon=horizon, model=model or "analog")
    devices = range(len(loads))
    return workload.compute_forecasts(devices, model and train_model(workload, devices))


def generate_autoregression(correlation, horizon):
    """Return the history, the future, and the exact forecast of 1,000 devices."""
    random = np.random.default_rng(1)
    noise = random.normal(size=(1000, 14 * 96 + horizon))
    for step in range(1, noise.shape[1]):
        noise[:, step] += correlation * noise[:, step - 1]
    history, future = 100 + noise[:, :-horizon], 100 + noise[:, -horizon:]
    decays = correlation ** np.arange(horizon + 1.0)
    median = 100 + (history[:, -1:] - 100) * decays[1:]
    width = NORMAL_QUANTILE * np.sqrt(np.cumsum(decays[:-1] ** 2))
    outputs = np.float32([median, median, median - width, median + width])[..., None]
    return np.float32(history), future, LoadDistribution(*outputs)


@pytest.mark.parametrize("correlation", [0, 0.6, 0.9, 0.99])
@pytest.mark.parametrize("horizon", [4, 96])
def test_quantiles_and_probabilities_match_a_known_process(correlation, horizon):
    history, future, loads = generate_autoregression(correlation, horizon)
    peaks = estimate_peaks(loads, history, 900)
    actual = future.max(axis=1)
    assert np.mean(actual <= [peak.median_kw for peak in peaks]) == pytest.approx(0.5, abs=0.08)
    coverage = np.mean(actual <= [peak.upper_kw for peak in peaks])
    # The past peaks of a load that wanders for days overstate its tail, within the target of 95%.
    assert 0.86 <= coverage <= (0.95 if (correlation, horizon) == (0.99, 96) else 0.94)
    rating_kw = np.quantile(actual, 0.7)
    probabilities = [peak.compute_overload_probability(rating_kw) for peak in peaks]
    assert np.mean(probabilities) == pytest.approx(0.3, abs=0.06)


@pytest.mark.parametrize("correlation", [0, 0.9, 0.99])
def test_the_median_peak_of_a_sparse_meter_matches_a_known_process(correlation):
    history, future, loads = generate_autoregression(correlation, 96)
    history[:, np.arange(1, history.shape[1] + 1) % 8 > 0] = np.nan
    medians_kw = [peak.median_kw for peak in estimate_peaks(loads, history, 900)]
    assert np.mean(future.max(axis=1) <= medians_kw) == pytest.approx(0.5, abs=0.1)


@pytest.mark.parametrize("model", [None, "analog", "linear", "mlp"])
def test_the_served_peak_covers_the_next_day(model):
    loads = generate_loads(60, days=12, peak_hour=12) + np.float32(200)
    forecasts = compute_forecasts(loads[:, :-96], model=model)
    for forecast in forecasts:
        assert max(forecast.median_kw) <= forecast.peak.median_kw <= forecast.peak.upper_kw
        assert max(forecast.upper_kw) <= forecast.peak.upper_kw
    is_covered = loads[:, -96:].max(axis=1) <= [forecast.peak.upper_kw for forecast in forecasts]
    assert is_covered.mean() >= 0.8


@pytest.mark.parametrize("sign", [1, -1])
def test_past_peaks_correct_the_tail(sign):
    random = np.random.default_rng(4)
    histories = np.repeat(random.normal(100, 10, (1, 28, 96)), 3, axis=0)
    histories[0] = histories[0].clip(max=115)
    histories[2, :, 40] += random.exponential(80, 28)
    outputs = np.ones((4, 3, 96, 1)) * np.reshape([100, 100, 87, 113], (4, 1, 1, 1))
    outputs = outputs if sign > 0 else -outputs[[0, 1, 3, 2]]
    readings = np.float32(sign * histories.reshape(3, -1))
    peaks = estimate_peaks(LoadDistribution(*np.float32(outputs)), readings, 900)
    capped, normal, erratic = (peak.compute_overload_probability(131) for peak in peaks)
    assert 2 * capped < normal < 0.7 * erratic


def test_the_peak_of_one_step_is_its_forecast():
    for forecast in compute_forecasts(generate_loads(4), horizon=1):
        assert forecast.peak.median_kw == forecast.median_kw[0]
        assert forecast.peak.upper_kw == pytest.approx(forecast.upper_kw[0], rel=1e-6)


@pytest.mark.parametrize("sign", [1, -1])
def test_import_and_export_overload_alike(sign):
    loads = generate_loads(1)
    [forecast] = compute_forecasts(sign * loads)
    ratings_kw = loads.max() * np.array([0.8, 0.97, 1.2])
    low, middle, high = map(forecast.peak.compute_overload_probability, ratings_kw)
    assert low == 1 > middle > high == 0


@pytest.mark.parametrize("step_count", [1, 3, 100, 1000])
def test_the_bound_of_a_forecast_applies_to_its_peak(step_count):
    loads = np.float32(np.random.default_rng(2).integers(2, size=(3, step_count)) * 40)
    loads *= np.float32([[1], [-1], [0]])
    imported, exported, idle = (forecast.peak for forecast in compute_forecasts(loads))
    limit_kw = 1.01 * MAX_FORECAST_PEAKS * 40
    assert 0 <= imported.upper_kw <= limit_kw
    assert exported.upper_kw <= 0
    assert exported.compute_overload_probability(limit_kw) == 0
    assert (idle.upper_kw, idle.compute_overload_probability(1e-9)) == (0, 0)


def test_a_peak_reveals_only_rounded_readings():
    loads = generate_loads(3)
    altered = (loads.view(np.uint32) ^ np.uint32(0xFFFF)).view(np.float32)
    assert compute_forecasts(loads) == compute_forecasts(altered)
    # A new sensor's readings of 48 to 52 kW are alike.
    readings = np.float32(np.random.default_rng(3).integers(48, 52, (2, 150)))
    first, second = compute_forecasts(readings)
    assert first.peak == second.peak


def test_the_peak_of_a_day_follows_a_mean_above_the_quantiles():
    readings = np.float32(np.random.default_rng(5).normal(100, 10, (1, 28 * 96)))
    uppers = []
    for mean in 100, 105:
        outputs = np.ones((4, 1, 96, 1)) * np.reshape([mean, 100, 87, 113], (4, 1, 1, 1))
        [peak] = estimate_peaks(LoadDistribution(*np.float32(outputs)), readings, 900)
        uppers.append(peak.upper_kw)
    assert uppers[1] - uppers[0] == pytest.approx(5 * 95 / 96, abs=0.01)
