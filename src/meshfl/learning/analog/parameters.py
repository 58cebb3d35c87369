"""The network's tensors: NAME is a matrix [input, output], and NAME_bias is added to its result."""

from collections.abc import Iterable
from functools import cache
from pathlib import Path

import numpy as np
import safetensors.numpy

from meshfl.learning.analog.analogs import ANALOG_FEATURE_COUNT
from meshfl.learning.analog.experts import SIMPLE_EXPERT_COUNT
from meshfl.learning.analog.inputs import LEAD_FEATURE_COUNT
from meshfl.learning.analog.pairs import FORM_COUNT, PAIR_FEATURE_COUNT
from meshfl.learning.arrays import Floats
from meshfl.learning.codec import Parameters

PRETRAINED_PATH = Path(__file__).with_name("pretrained.safetensors")

# Heads come in pairs: one averages adjusted loads, and one unchanged loads. The last pair averages
# before the compression, which suits the mean.
HEAD_COUNT = 6
SPREAD_COUNT = HEAD_COUNT - 2
EXPERT_COUNT = HEAD_COUNT + SIMPLE_EXPERT_COUNT
# The mean combines the median with these experts, which average before the compression.
MEAN_EXPERTS = [HEAD_COUNT - 2, HEAD_COUNT - 1, *range(EXPERT_COUNT - 3, EXPERT_COUNT)]
# The output layer gives an offset for each of the 4 outputs, then gates for the mean and median.
MEAN_GATES = slice(4, 5 + len(MEAN_EXPERTS))
MEDIAN_GATES = slice(MEAN_GATES.stop, MEAN_GATES.stop + EXPERT_COUNT)
_ANALOG_WIDTH, _LEAD_WIDTH, _PAIR_WIDTH, _INPUT_WIDTH, _HIDDEN_WIDTH = 24, 32, 28, 40, 28

_BIASED_SHAPES = {
    "analog": (ANALOG_FEATURE_COUNT, _ANALOG_WIDTH),
    "lead": (LEAD_FEATURE_COUNT + _ANALOG_WIDTH, _LEAD_WIDTH),
    "query": (_LEAD_WIDTH, _PAIR_WIDTH),
    "input": (EXPERT_COUNT - 1 + SPREAD_COUNT + _LEAD_WIDTH + _PAIR_WIDTH, _INPUT_WIDTH),
    "hidden": (_INPUT_WIDTH, _HIDDEN_WIDTH),
    "output": (_HIDDEN_WIDTH, MEDIAN_GATES.stop),
}
PARAMETER_SHAPES: dict[str, tuple[int, ...]] = {
    "key": (_ANALOG_WIDTH, _PAIR_WIDTH),
    "pair": (PAIR_FEATURE_COUNT, _PAIR_WIDTH),
    "attention": (_PAIR_WIDTH, HEAD_COUNT + FORM_COUNT),
    **_BIASED_SHAPES,
    **{f"{name}_bias": shape[1:] for name, shape in _BIASED_SHAPES.items()},
}
OUTPUT_LAYER = "output", "output_bias"


@cache
def load_pretrained_parameters() -> Parameters:
    return read_parameters(PRETRAINED_PATH, PARAMETER_SHAPES)


def read_parameters(path: Path, names: Iterable[str]) -> Parameters:
    tensors = safetensors.numpy.load_file(path)
    parameters = {name: tensors[name].astype(np.float32) for name in names}
    for tensor in parameters.values():
        tensor.flags.writeable = False
    return parameters


def save_parameters(parameters: Parameters, path: Path) -> None:
    tensors = {name: tensor.astype(np.float16) for name, tensor in parameters.items()}
    path.write_bytes(safetensors.numpy.save(tensors))


def draw_initial_parameters(random: np.random.Generator) -> dict[str, Floats]:
    parameters = {}
    for name, shape in PARAMETER_SHAPES.items():
        gain = 0 if len(shape) == 1 else 0.1 if name in ("attention", "output") else 0.7
        parameters[name] = random.normal(0, gain / shape[0] ** 0.5, shape).astype(np.float32)
    parameters["output_bias"][MEDIAN_GATES.start] = 1.5
    return parameters
