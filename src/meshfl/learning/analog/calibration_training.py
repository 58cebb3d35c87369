"""Trains the shipped calibration on the shipped network's forecasts of generated loads:

    python -m meshfl.learning.analog.calibration_training OUTPUT.safetensors

An example's weight depends only on what a forecast sees, so the mean that it learns is unbiased.
The result depends on the options but --workers, and on the rounding of the BLAS kernels.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from threadpoolctl import threadpool_limits

from meshfl.learning.analog.calibration import (
    CALIBRATION_SHAPES,
    compute_shifts,
    describe_loads,
)
from meshfl.learning.analog.network import MEAN, apply_network
from meshfl.learning.analog.optimizer import Optimizer, schedule_rate
from meshfl.learning.analog.parameters import load_pretrained_parameters
from meshfl.learning.analog.perceptron_training import (
    draw_perceptron_parameters,
    run_training_command,
)
from meshfl.learning.analog.pretraining_data import GROUP_EXAMPLE_COUNT, generate_examples
from meshfl.learning.arrays import Floats
from meshfl.learning.codec import Parameters
from meshfl.learning.training import retain_heap

# Every second group has irregular loads, of which this share gets a step.
_STEP_SHARE = 0.2
_BATCH_SIZE, _LEARNING_RATE = 4096, 0.008
# Pulls each shift toward 0, which limits it where examples are rare.
_SHIFT_PENALTY = 0.03


class Samples(NamedTuple):
    """One row for each lead of an example that has a target. Loads are in calibration units."""

    features: NDArray[np.float16]
    directions: Floats
    # The target minus the network's mean.
    errors: Floats
    # The squared error grows logarithmically beyond its knee, which bounds an unforeseeable event.
    knees: Floats
    weights: Floats


def generate_samples(seed: tuple[int, int]) -> Samples:
    """`seed` is that of the run, and the index of the group."""
    retain_heap(GROUP_EXAMPLE_COUNT)
    is_irregular = seed[1] % 2 == 1
    with threadpool_limits(1):
        random = np.random.default_rng(seed)
        examples = generate_examples(random, is_irregular, is_irregular * _STEP_SHARE)
        loads = apply_network(load_pretrained_parameters(), examples.inputs)[0]
    features, directions, units = describe_loads(loads, examples.inputs)
    errors = (examples.targets - loads[..., MEAN]) / units
    # The knee lies beyond the peaks of the load without its events.
    peaks = examples.error_units / units * examples.peak_factors[:, None] ** 2
    # A relative bias matters most where the errors are large beside the load.
    weights = 1 + 4 * units / (np.abs(loads[..., MEAN]) + units)
    weights /= 1 + np.minimum(examples.inputs.deviations[:, None] / units, 3)
    knees = 1.5 * (1 + 2 * peaks.clip(0, 50))
    fields = features.astype(np.float16), directions, errors, knees, weights
    return Samples._make(values[np.isfinite(examples.targets)] for values in fields)


def train_calibration(samples: Samples, step_count: int, seed: int) -> Parameters:
    random = np.random.default_rng(seed)
    parameters = draw_perceptron_parameters(CALIBRATION_SHAPES, random)
    optimizer = Optimizer(parameters)
    for step in range(1, step_count + 1):
        rows = random.integers(len(samples.errors), size=_BATCH_SIZE)
        batch = Samples._make(values[rows] for values in samples)
        features = batch.features.astype(np.float32)
        shifts, backward = compute_shifts(parameters, features, batch.directions)
        errors = shifts - batch.errors
        slopes = batch.weights * errors / np.maximum(np.abs(errors) / batch.knees, 1) ** 2
        gradients = backward(slopes + _SHIFT_PENALTY * shifts)
        optimizer.apply_gradients(gradients, _LEARNING_RATE * schedule_rate(step, step_count))
    return parameters


if __name__ == "__main__":
    run_training_command(__doc__, generate_samples, train_calibration, step_count=2000, seed=100)
