"""The calibration's gradient and training, and its effect on the mean."""

import numpy as np
import pytest

from meshfl.learning.analog.calibration import (
    CALIBRATION_SHAPES,
    calibrate_means,
    compute_shifts,
    load_calibration,
)
from meshfl.learning.analog.calibration_training import generate_samples, train_calibration
from meshfl.learning.analog.inputs import build_inputs
from meshfl.learning.analog.network import MEAN, apply_network
from meshfl.learning.analog.parameters import load_pretrained_parameters
from meshfl.learning.analog.windows import cut_windows
from meshfl.readings.series import SeriesBatch

pytestmark = pytest.mark.filterwarnings("error")


@pytest.fixture(scope="module")
def samples():
    return generate_samples((0, 1))


def compute_means(values, horizon=24):
    """Return [before or after the calibration, row, lead] in kW, from hourly readings."""
    batch = SeriesBatch(np.float32(values), 20_000 * 24, 3600, "UTC")
    rows, origins = np.arange(len(values)), np.full(len(values), values.shape[1] - 1)
    windows = cut_windows(batch, rows, origins, horizon)
    inputs = build_inputs(windows, windows.lead_offsets)
    loads = apply_network(load_pretrained_parameters(), inputs)[0]
    return np.array([loads[..., MEAN], calibrate_means(loads, inputs)]) * inputs.scales[:, None]


@pytest.mark.parametrize("name", CALIBRATION_SHAPES)
def test_gradient_matches_finite_differences(samples, name):
    random = np.random.default_rng(0)
    parameters = {key: np.float64(tensor) for key, tensor in load_calibration().items()}
    inputs = np.float64(samples.features[:64]), np.float64(samples.directions[:64])
    weights, step = random.normal(size=64), random.normal(0, 1e-6, CALIBRATION_SHAPES[name])
    higher, lower = (
        np.vdot(weights, compute_shifts(parameters | {name: parameters[name] + change}, *inputs)[0])
        for change in (step, -step)
    )
    gradient = compute_shifts(parameters, *inputs)[1](weights)[name]
    assert np.vdot(gradient, step) == pytest.approx((higher - lower) / 2, rel=1e-3, abs=0)


def test_training_is_reproducible_and_lowers_the_error_of_the_mean(samples):
    # Each target lies halfway from the network's mean to the last estimate.
    errors = (samples.directions[:, -1] - samples.directions[:, MEAN]) / 2
    first, second = (train_calibration(samples._replace(errors=errors), 80, 0) for _ in range(2))
    for name, tensor in first.items():
        np.testing.assert_array_equal(tensor, second[name])
    shifts = compute_shifts(first, np.float32(samples.features), samples.directions)[0]
    assert np.abs(errors - shifts).mean() < 0.7 * np.abs(errors).mean()


def test_the_total_of_irregular_loads_follows_a_drift():
    levels = 1.01 ** (np.arange(41 * 24) / 24)
    values = levels * np.random.default_rng(0).gamma(4, 1 / 4, (200, len(levels)))
    before, after = compute_means(values[:, :-24])
    assert before.mean() < 0.96 * levels[-24:].mean()
    assert after.mean() == pytest.approx(levels[-24:].mean(), rel=0.03)


def test_a_history_of_under_two_days_is_not_calibrated():
    before, after = compute_means(np.random.default_rng(0).exponential(1, (8, 47)))
    np.testing.assert_array_equal(after, before)
