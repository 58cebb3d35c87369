"""Writes the adapter's basis for the shipped parameters, from generated loads alone:

    python -m meshfl.learning.adaptation.basis

A layer's directions are the eigenvectors of its gradients' two Kronecker factors. The adapter keeps
the pairs of directions in which gradients vary most, scaled to equal variance. A plain gradient
step on it then approximates a natural gradient step on the whole network.
"""

import numpy as np
import safetensors.numpy
from threadpoolctl import threadpool_limits

from meshfl.learning.adaptation.adapter import (
    ADAPTER_SIZE,
    BASIS_PATH,
    LAYER_NAMES,
    LayerBasis,
    join_bias,
)
from meshfl.learning.analog.examples import select_examples
from meshfl.learning.analog.loss import compute_gradients
from meshfl.learning.analog.parameters import load_pretrained_parameters
from meshfl.learning.analog.pretraining_data import generate_examples
from meshfl.learning.arrays import Floats
from meshfl.learning.model import flatten_parameters

_GROUP_COUNT = 40
_MINIBATCH_SIZE = 4


def sample_gradients(group_count: int) -> dict[str, Floats]:
    """Return [minibatch, input, output] by layer. Each minibatch's whole gradient has norm 1."""
    random, parameters, samples = np.random.default_rng(0), load_pretrained_parameters(), []
    for _ in range(group_count):
        examples = generate_examples(random)
        for start in range(0, len(examples.targets), _MINIBATCH_SIZE):
            minibatch = select_examples(examples, slice(start, start + _MINIBATCH_SIZE))
            gradients = compute_gradients(parameters, minibatch)[1]
            norm = np.linalg.norm(flatten_parameters(gradients)) + 1e-9
            samples.append([join_bias(gradients, name) / norm for name in LAYER_NAMES])
    return dict(zip(LAYER_NAMES, map(np.array, zip(*samples, strict=True)), strict=True))


def compute_basis(gradients: dict[str, Floats], size: int) -> dict[str, LayerBasis]:
    directions, variances = {}, {}
    for name, samples in gradients.items():
        inputs, outputs = (
            np.linalg.eigh(np.tensordot(samples, samples, (axes, axes)))[1]
            for axes in ((0, 2), (0, 1))
        )
        directions[name] = inputs, outputs
        variances[name] = np.square(inputs.T @ samples @ outputs).mean(axis=0)
    min_variance = np.sort(np.concatenate(list(variances.values()), axis=None))[-size]
    basis = {}
    for name, (inputs, outputs) in directions.items():
        is_used = variances[name] >= min_variance
        scales = is_used * np.sqrt(min_variance / np.maximum(variances[name], min_variance))
        rows, columns = is_used.any(axis=1), is_used.any(axis=0)
        basis[name] = LayerBasis(inputs[:, rows], outputs[:, columns], scales[rows][:, columns])
    return basis


def main() -> None:
    with threadpool_limits(1):
        basis = compute_basis(sample_gradients(_GROUP_COUNT), ADAPTER_SIZE)
    tensors = {
        f"{name}_{part}": np.ascontiguousarray(values, np.float16)
        for name, layer in basis.items()
        for part, values in layer._asdict().items()
    }
    BASIS_PATH.write_bytes(safetensors.numpy.save(tensors))


if __name__ == "__main__":
    main()
