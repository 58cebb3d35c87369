"""What the commands that train the calibration and the mixture share."""

import argparse
import multiprocessing
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any, TypeVar

import numpy as np
from threadpoolctl import threadpool_limits

from meshfl.learning.analog.parameters import save_parameters
from meshfl.learning.arrays import Floats
from meshfl.learning.codec import Parameters

_Samples = TypeVar("_Samples", bound=tuple[Any, ...])


def draw_perceptron_parameters(
    shapes: Mapping[str, tuple[int, ...]], random: np.random.Generator
) -> dict[str, Floats]:
    parameters: dict[str, Floats] = {}
    for name, shape in shapes.items():
        gain = 0 if len(shape) == 1 or name == "output" else 0.7
        parameters[name] = random.normal(0, gain / shape[0] ** 0.5, shape).astype(np.float32)
    return parameters


def run_training_command(
    description: str | None,
    generate_samples: Callable[[tuple[int, int]], _Samples],
    train_parameters: Callable[[_Samples, int, int], Parameters],
    *,
    step_count: int,
    seed: int,
) -> None:
    """`step_count` and `seed` are the defaults of their options."""
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("output", type=Path)
    parser.add_argument("--groups", type=int, default=3000, help="each takes up to 1.4 MB")
    parser.add_argument("--steps", type=int, default=step_count)
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--seed", type=int, default=seed)
    arguments = parser.parse_args()
    threadpool_limits(1)
    with multiprocessing.get_context("spawn").Pool(arguments.workers) as pool:
        seeds = [(arguments.seed, index) for index in range(arguments.groups)]
        groups = pool.map(generate_samples, seeds, chunksize=10)
    samples = type(groups[0])(*map(np.concatenate, zip(*groups, strict=True)))
    save_parameters(train_parameters(samples, arguments.steps, arguments.seed), arguments.output)
