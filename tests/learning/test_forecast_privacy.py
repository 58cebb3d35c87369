"""No field of a forecast reveals a reading beyond its first 8 significant bits.

A comparison of forecasts with readings cannot show this: it fails by chance among many readings,
and passes a forecast that is a reading times a public gain. These tests instead replace the low
bits of every reading, and require identical forecasts. That covers every function of a forecast.
"""

import numpy as np
import pytest

from meshfl.learning import forecaster
from meshfl.learning.rounding import MAX_COARSE_RATIO, round_coarsely, round_readings
from tests.learning.support import create_buffer, create_workload, generate_loads, train_model

MODELS = ["analog", "linear", "mlp", "examples.custom_model:TrendModel"]


def build_histories(seed):
    """Return histories that reach each way in which a reading can enter a forecast."""
    (usual,) = generate_loads(1, days=12, seed=seed)
    histories = []
    for reading_count in (1, 2, 9, 96, 150, 200, 700, len(usual)):
        histories += [usual[:reading_count], np.full(reading_count, 12.5)]
    for factor, step_count in [(3, 8), (0.3, 8), (10, 500), (1000, 1), (-1, 8)]:
        histories.append(np.concatenate([usual[:-step_count], factor * usual[-step_count:]]))
    return histories


def replace_low_bits(readings, random):
    """Move each reading within the interval of its 8 significant bits, without using the source."""
    fractions, exponents = np.frexp(np.float64(np.float32(np.abs(readings))))
    moved = (np.floor(256 * fractions) + random.uniform(0.01, 0.99, len(readings))) / 256
    return np.sign(readings) * np.ldexp(moved, exponents)


def compute_forecast_pairs(name, seed):
    members = create_workload(create_buffer(generate_loads(3, seed=seed)), model=name)
    models = [None, train_model(members, range(3), round_count=4)]
    random, histories = np.random.default_rng(seed), build_histories(seed)
    results = []
    for readings in (histories, [replace_low_bits(history, random) for history in histories]):
        workload, devices = (
            create_workload(create_buffer(readings), model=name),
            range(len(readings)),
        )
        results.append([f for model in models for f in workload.compute_forecasts(devices, model)])
    return list(zip(*results, strict=True))


@pytest.mark.parametrize("name", MODELS)
@pytest.mark.parametrize("seed", range(3))
def test_a_forecast_is_independent_of_the_low_bits_of_every_reading(name, seed):
    for original, altered in compute_forecast_pairs(name, seed):
        assert original == altered


def test_the_comparison_detects_every_forecast_from_unrounded_readings(monkeypatch):
    monkeypatch.setattr(forecaster, "round_readings", np.copy)
    monkeypatch.setattr(forecaster, "round_coarsely", np.copy)
    for original, altered in compute_forecast_pairs("linear", 0):
        assert original != altered


@pytest.mark.parametrize("reading_count", [1, 2, 9, 96, 150, 200, 700])
def test_a_round_reading_is_approximated_but_not_repeated(reading_count):
    """12.5 has no low bits, so truncation alone would return it exactly."""
    workload = create_workload(create_buffer([*generate_loads(3), np.full(reading_count, 12.5)]))
    fallback = workload.compute_forecast(3, None).load_kw
    assert not np.isclose(fallback, 12.5, rtol=1e-6).any()
    trained = workload.compute_forecast(3, train_model(workload, range(3))).load_kw
    np.testing.assert_allclose([fallback, trained], 12.5, rtol=0.5)


@pytest.mark.parametrize("reading_count", [1, 2, 16, 191])
@pytest.mark.parametrize("earlier_days", [0, 14])
def test_a_new_sensor_has_one_forecast_for_several_whole_readings(reading_count, earlier_days):
    """Readings that precede a long gap do not hide the new ones."""
    random = np.random.default_rng(reading_count)
    earlier = np.append(generate_loads(1, earlier_days), np.full(earlier_days * 960, np.nan))
    lowest = 4 * random.integers(2, 200, reading_count)
    offsets = [*range(4), random.integers(4, size=reading_count)]
    histories = [np.append(earlier, lowest + offset) for offset in offsets]
    histories.append(2 * histories[0])
    workload = create_workload(create_buffer(histories))
    first, *others, doubled = workload.compute_forecasts(range(len(histories)), None)
    assert others == [first] * 4
    assert doubled != first


def test_coarse_rounding_merges_whole_readings_from_4_kw_and_keeps_the_sign_and_magnitude():
    whole = round_coarsely(round_readings(np.arange(4, 2048, dtype=np.float32)))
    assert np.unique(whole, return_counts=True)[1].min() == 2
    readings = np.float32(np.outer([-1, 1], np.geomspace(1e-9, 1e7, 10_000)))
    ratios = round_coarsely(round_readings(readings)) / readings
    assert 0.8 < ratios.min() < ratios.max() < MAX_COARSE_RATIO
    np.testing.assert_array_equal(round_coarsely(np.float32([0, np.nan])), [0, np.nan])


def test_a_bound_at_the_past_peak_reveals_no_low_bits(monkeypatch):
    monkeypatch.setattr(forecaster, "MAX_FORECAST_PEAKS", 0.25)
    pairs = compute_forecast_pairs("linear", 0)
    assert any(original.lower_kw == original.upper_kw for original, _ in pairs)
    assert all(original == altered for original, altered in pairs)


def test_the_stuck_flag_is_no_oracle_for_a_guessed_reading():
    histories = [np.append(guess, np.full(95, 12.5)) for guess in (12.5, 12.51, 13)]
    workload = create_workload(create_buffer(histories))
    assert [workload.get_sensor_status(d).is_stuck for d in range(3)] == [True, True, False]
