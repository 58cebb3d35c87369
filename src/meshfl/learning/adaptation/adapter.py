"""Maps an adapter to the network's parameters, and their gradients to the adapter's.

Each layer, with its bias as one more row, changes by inputs @ (scales * coordinates) @ outputs.T.
The three factors are shipped; an entry of `scales` that is 0 has no coordinate.
"""

import hashlib
from functools import cache
from pathlib import Path
from typing import NamedTuple

import numpy as np
import safetensors.numpy

from meshfl.learning.analog.parameters import (
    PARAMETER_SHAPES,
    PRETRAINED_PATH,
    load_pretrained_parameters,
)
from meshfl.learning.arrays import Floats
from meshfl.learning.codec import Parameters

BASIS_PATH = Path(__file__).with_name("basis.safetensors")
# Four times as many gain nothing, and a quarter are less robust (journal/cluster-training.md).
ADAPTER_SIZE = 1024
LAYER_NAMES = tuple(name for name, shape in PARAMETER_SHAPES.items() if len(shape) == 2)


class LayerBasis(NamedTuple):
    # [input of the layer, direction] and [output of the layer, direction].
    inputs: Floats
    outputs: Floats
    # [input direction, output direction]
    scales: Floats


@cache
def load_basis() -> dict[str, LayerBasis]:
    tensors = safetensors.numpy.load_file(BASIS_PATH)
    return {
        name: LayerBasis(
            *(tensors[f"{name}_{part}"].astype(np.float32) for part in LayerBasis._fields)
        )
        for name in LAYER_NAMES
    }


@cache
def compute_network_digest() -> str:
    """Identify the two shipped files, without which an adapter has no meaning."""
    return hashlib.sha256(PRETRAINED_PATH.read_bytes() + BASIS_PATH.read_bytes()).hexdigest()[:8]


def join_bias(parameters: Parameters, name: str) -> Floats:
    """Return the matrix `name`, with its bias as the last row if it has one."""
    return np.vstack([parameters[key] for key in (name, f"{name}_bias") if key in parameters])


def apply_adapter(coordinates: Floats) -> Parameters:
    parameters, start = dict(load_pretrained_parameters()), 0
    for name, (inputs, outputs, scales) in load_basis().items():
        core, is_used = np.zeros_like(scales), scales > 0
        stop = start + int(is_used.sum())
        core[is_used], start = coordinates[start:stop], stop
        matrix = join_bias(parameters, name) + inputs @ (scales * core) @ outputs.T
        parameters[name], bias = np.split(matrix, [len(parameters[name])])
        if len(bias):
            parameters[f"{name}_bias"] = bias[0]
    return parameters


def project_gradients(gradients: Parameters) -> Floats:
    """Return the gradient by the coordinates of apply_adapter."""
    parts = [
        (scales * (inputs.T @ join_bias(gradients, name) @ outputs))[scales > 0]
        for name, (inputs, outputs, scales) in load_basis().items()
    ]
    return np.concatenate(parts)
