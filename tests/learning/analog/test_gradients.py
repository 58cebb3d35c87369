"""The hand-written backward pass, the loss and the optimizer."""

import numpy as np
import pytest

from meshfl.learning.analog.examples import select_examples
from meshfl.learning.analog.inputs import Inputs
from meshfl.learning.analog.loss import compute_gradients, compute_losses
from meshfl.learning.analog.network import Stabilizers
from meshfl.learning.analog.optimizer import orthogonalize_matrix
from meshfl.learning.analog.parameters import (
    OUTPUT_LAYER,
    PARAMETER_SHAPES,
    load_pretrained_parameters,
)
from meshfl.learning.analog.pretraining_data import generate_examples


@pytest.fixture(scope="module")
def examples():
    examples = select_examples(generate_examples(np.random.default_rng(0)), slice(32))
    # The last targets lie beyond both knees of the loss.
    examples.targets[-2:] += np.array([[200], [-200]]) * examples.error_units[-2:]
    examples.targets[0, 0] = np.nan
    return examples._replace(inputs=Inputs(*map(np.float64, examples.inputs)))


@pytest.mark.parametrize("name", PARAMETER_SHAPES)
def test_gradient_matches_finite_differences(examples, name):
    random = np.random.default_rng(1)
    parameters = {key: np.float64(tensor) for key, tensor in load_pretrained_parameters().items()}
    weights = random.uniform(0, 2, len(examples.targets))
    step = random.normal(0, 1e-7, PARAMETER_SHAPES[name])
    higher, lower = (
        np.mean(weights * compute_losses(parameters | {name: parameters[name] + change}, examples))
        for change in (step, -step)
    )
    gradient = compute_gradients(parameters, examples, weights, None, Stabilizers(np.inf))[1][name]
    assert np.vdot(gradient, step) == pytest.approx((higher - lower) / 2, rel=1e-3, abs=0)


def test_output_layer_alone_has_the_same_gradient(examples):
    parameters = load_pretrained_parameters()
    losses, gradients = compute_gradients(parameters, examples)
    layer_gradients = compute_gradients(parameters, examples, names=OUTPUT_LAYER)[1]
    assert tuple(layer_gradients) == OUTPUT_LAYER
    for name in OUTPUT_LAYER:
        np.testing.assert_array_equal(layer_gradients[name], gradients[name])
    np.testing.assert_array_equal(losses, compute_losses(parameters, examples))


@pytest.mark.parametrize("shape", [(8, 30), (30, 8)])
def test_orthogonalized_matrix_has_singular_values_near_one(shape):
    matrix = 1000 * np.random.default_rng(2).standard_normal(shape, np.float32)
    singular_values = np.linalg.svd(orthogonalize_matrix(matrix), compute_uv=False)
    np.testing.assert_allclose(singular_values, 1, atol=0.35)
