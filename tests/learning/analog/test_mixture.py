"""The mixture's gradient and training, and the independence of a cluster's updates from it."""

import numpy as np
import pytest

from meshfl.learning.analog import calibration, mixture
from meshfl.learning.analog.mixture import MIXTURE_SHAPES, compute_weights, load_mixture
from meshfl.learning.analog.mixture_training import generate_samples, train_mixture
from tests.learning.support import (
    create_buffer,
    create_workload,
    generate_loads,
    train_model,
    train_network,
)

pytestmark = pytest.mark.filterwarnings("error")


@pytest.fixture(scope="module")
def samples():
    return generate_samples((0, 1))


def compute_loss(parameters, samples):
    """Return the negative log likelihood, and its gradient."""
    weights, backward = compute_weights(parameters, np.float64(samples.features), samples.priors)
    posteriors = weights * samples.likelihoods
    totals = posteriors.sum(1, keepdims=True)
    return -np.log(totals).sum(), backward(weights - posteriors / totals)


@pytest.mark.parametrize("name", MIXTURE_SHAPES)
def test_gradient_matches_finite_differences(samples, name):
    parameters = {key: np.float64(tensor) for key, tensor in load_mixture().items()}
    step = np.random.default_rng(0).normal(0, 1e-6, MIXTURE_SHAPES[name])
    higher, lower = (
        compute_loss(parameters | {name: parameters[name] + change}, samples)[0]
        for change in (step, -step)
    )
    gradient = compute_loss(parameters, samples)[1][name]
    assert np.vdot(gradient, step) == pytest.approx((higher - lower) / 2, rel=1e-3, abs=0)


def test_training_is_reproducible_and_raises_the_likelihood(samples):
    first, second = (train_mixture(samples, 40, 0) for _ in range(2))
    for name, tensor in first.items():
        np.testing.assert_array_equal(tensor, second[name])
    initial = train_mixture(samples, 0, 0)
    assert compute_loss(first, samples)[0] < compute_loss(initial, samples)[0]


def test_training_and_validation_use_neither_the_mixture_nor_the_calibration(monkeypatch):
    """Nodes whose releases differ in those two files can therefore train one cluster."""

    def refuse_call(*_):
        pytest.fail("a round used a stage that only serving may use")

    monkeypatch.setattr(mixture, "compute_priors", refuse_call)
    monkeypatch.setattr(calibration, "compute_shifts", refuse_call)
    workload, devices = create_workload(create_buffer(generate_loads(3))), range(3)
    head = train_model(workload, devices, 3)
    candidate = train_network(workload, devices, head)
    assert all(
        first != second for first, second in workload.score_models(devices, [head, candidate])
    )
