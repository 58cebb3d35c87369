"""Batched kernel for networks with one ReLU layer: one network per device, trained together.

Inputs are [device, input, sample], and their last row is the constant 1, so that biases are
ordinary weights. `hidden` is [device, unit, input]. `output` is [device, output, unit]. `skip` is
[device, output, k] on the last k inputs: k = 1 is a bias, and k = all inputs a linear skip path.
"""

from collections.abc import Callable, Iterable
from functools import lru_cache

import numpy as np

from meshfl.learning.arrays import Floats
from meshfl.learning.codec import Parameters
from meshfl.learning.model import flatten_parameters, unflatten_parameters
from meshfl.learning.optimizers import Optimizer


def compute_outputs(parameters: Parameters, inputs: Floats) -> Floats:
    hidden, output, skip = parameters.values()
    return np.asarray(output @ _compute_units(hidden, inputs) + skip @ inputs[:, -skip.shape[1] :])


def train_deltas(
    parameters: Parameters,
    deltas: Floats,
    minibatches: Iterable[tuple[Floats, Floats]],
    differentiate_loss: Callable[[Floats], Floats],
    create_optimizer: Callable[[], Optimizer],
) -> Floats:
    """Take one step on the mean loss of each minibatch of (inputs, targets), all of one size.

    `deltas` and the result are [device, value]: each network minus the flattened `parameters`.
    `differentiate_loss` maps errors, output minus target, to the derivative of the loss.
    """
    origin = flatten_parameters(parameters)
    tensors = [part.copy() for part in unflatten_parameters(origin + deltas, parameters).values()]
    optimizers = [create_optimizer() for _ in tensors]
    hidden, output, skip = tensors
    units = None
    for inputs, targets in minibatches:
        units, skipped = _compute_units(hidden, inputs, units), inputs[:, -skip.shape[2] :]
        errors = output @ units
        errors += skip if skip.shape[2] == 1 else skip @ skipped
        errors -= targets
        output_gradient = differentiate_loss(errors)
        output_gradient *= np.float32(optimizers[0].gradient_scale / targets[0].size)
        upper_gradients = output_gradient @ units.mT, output_gradient @ skipped.mT
        is_active = units > 0
        # One buffer for the units and their gradient keeps a step within the processor's cache.
        unit_gradient = np.matmul(output.mT, output_gradient, out=units)
        unit_gradient *= is_active
        gradients = unit_gradient @ inputs.mT, *upper_gradients
        for tensor, optimizer, gradient in zip(tensors, optimizers, gradients, strict=True):
            tensor -= optimizer.compute_step(gradient)
    return np.hstack([tensor.reshape(len(deltas), -1) for tensor in tensors]) - origin


def _compute_units(hidden: Floats, inputs: Floats, buffer: Floats | None = None) -> Floats:
    units: Floats = np.matmul(hidden, inputs, out=buffer)
    # With a scalar 0, NumPy would not use its vectorized loop.
    np.maximum(units, _get_zeros(units.shape[-2:]), out=units)
    return units


@lru_cache(maxsize=8)
def _get_zeros(shape: tuple[int, ...]) -> Floats:
    return np.zeros(shape, np.float32)
