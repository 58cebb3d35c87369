"""Batched kernel for networks with one ReLU layer: one network per device, trained together.

Inputs are [device, input, sample], and their last row is the constant 1, so that biases are
ordinary weights. `hidden` is [device, unit, input]. `output` is [device, output, unit + k]: it sees
the hidden units and the last k inputs. k = 1 is a bias; k = all inputs is a linear skip path.
"""

from collections.abc import Callable, Iterable

import numpy as np

from meshfl.learning.codec import Parameters
from meshfl.learning.model import unflatten_parameters
from meshfl.learning.optimizers import Optimizer
from meshfl.learning.window import Floats


def compute_outputs(hidden: Floats, output: Floats, inputs: Floats) -> Floats:
    return output @ _compute_activations(hidden, output.shape[-1], inputs)


def train_deltas(
    parameters: Parameters,
    deltas: Floats,
    minibatches: Iterable[tuple[Floats, Floats]],
    differentiate_loss: Callable[[Floats], Floats],
    create_optimizer: Callable[[], Optimizer],
) -> Floats:
    """Take one step on the mean loss of each minibatch of (inputs, targets).

    `deltas` and the result are [device, value]: each network minus the flattened `parameters`.
    `differentiate_loss` maps errors, output minus target, to the derivative of the loss.
    """
    start = unflatten_parameters(deltas, parameters)
    hidden, output = (parameters[name] + start[name] for name in ("hidden", "output"))
    unit_count = hidden.shape[1]
    hidden_optimizer, output_optimizer = create_optimizer(), create_optimizer()
    for inputs, targets in minibatches:
        activations = _compute_activations(hidden, output.shape[-1], inputs)
        output_gradient = differentiate_loss(output @ activations - targets)
        output_gradient *= np.float32(output_optimizer.gradient_scale / targets[0].size)
        unit_gradient = output[:, :, :unit_count].mT @ output_gradient
        unit_gradient *= activations[:, :unit_count] > 0
        output -= output_optimizer.compute_step(output_gradient @ activations.mT)
        hidden -= hidden_optimizer.compute_step(unit_gradient @ inputs.mT)
    changes = hidden - parameters["hidden"], output - parameters["output"]
    return np.concatenate([change.reshape(len(deltas), -1) for change in changes], axis=1)


def _compute_activations(hidden: Floats, width: int, inputs: Floats) -> Floats:
    unit_count = hidden.shape[-2]
    activations = np.empty((len(inputs), width, inputs.shape[2]), np.float32)
    units = np.matmul(hidden, inputs, out=activations[:, :unit_count])
    np.maximum(units, 0, out=units)
    activations[:, unit_count:] = inputs[:, unit_count - width :]
    return activations
