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
    units = _compute_units(hidden.mT, inputs)
    return np.asarray(output @ units.mT + skip @ inputs[:, -skip.shape[1] :])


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
    hidden, output, skip = unflatten_parameters(origin + deltas, parameters).values()
    # With units as the last axis, no large product transposes its second factor, which takes
    # OpenBLAS 60% longer with AVX-512.
    hidden, output, skip = tensors = hidden.mT.copy(), output.copy(), skip.copy()
    optimizers = [create_optimizer() for _ in tensors]
    units = None
    for inputs, targets in minibatches:
        units, skipped = _compute_units(hidden, inputs, units), inputs[:, -skip.shape[2] :]
        errors = output @ units.mT
        errors += skip if skip.shape[2] == 1 else skip @ skipped
        errors -= targets
        output_gradient = differentiate_loss(errors)
        output_gradient *= np.float32(optimizers[0].gradient_scale / targets[0].size)
        upper_gradients = output_gradient @ units, output_gradient @ skipped.mT
        is_active = units > 0
        # One buffer for the units and their gradient keeps a step within the processor's cache.
        unit_gradient = np.matmul(output_gradient.mT, output, out=units)
        unit_gradient *= is_active
        gradients = inputs @ unit_gradient, *upper_gradients
        for tensor, optimizer, gradient in zip(tensors, optimizers, gradients, strict=True):
            tensor -= optimizer.compute_step(gradient)
    parts = hidden.mT, output, skip
    return np.hstack([part.reshape(len(deltas), -1) for part in parts]) - origin


def _compute_units(hidden: Floats, inputs: Floats, buffer: Floats | None = None) -> Floats:
    """Return [device, sample, unit]. Here `hidden` is [device, input, unit]."""
    units: Floats = np.matmul(inputs.mT, hidden, out=buffer)
    # With a scalar 0, NumPy would not use its vectorized loop.
    np.maximum(units, _get_zeros(units.shape[-2:]), out=units)
    return units


@lru_cache(maxsize=8)
def _get_zeros(shape: tuple[int, ...]) -> Floats:
    return np.zeros(shape, np.float32)
