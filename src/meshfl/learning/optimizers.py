"""Local optimizers. Only parameter deltas leave a device, so devices may use different ones."""

import os
from collections.abc import Callable
from typing import Protocol

import numpy as np

from meshfl.errors import InputError
from meshfl.learning.arrays import Floats

OPTIMIZER_VARIABLE = "MESHFL_OPTIMIZER"


class Optimizer(Protocol):
    """The state for one tensor during one run of local steps."""

    # The kernel applies this factor to the loss gradient, which is smaller than any tensor's.
    gradient_scale: float

    def compute_step(self, gradient: Floats) -> Floats:
        """Return the amount to subtract from the tensor."""


class Sgd:
    def __init__(self, learning_rate: float = 0.03) -> None:
        self.gradient_scale = learning_rate

    def compute_step(self, gradient: Floats) -> Floats:
        return gradient


class Adam:
    gradient_scale = 1.0

    def __init__(self, learning_rate: float = 0.01) -> None:
        self._learning_rate = learning_rate
        self._step_count = 0
        self._mean: Floats = np.zeros((), np.float32)
        self._mean_square: Floats = np.zeros((), np.float32)

    def compute_step(self, gradient: Floats) -> Floats:
        self._step_count += 1
        self._mean = 0.9 * self._mean + 0.1 * gradient
        self._mean_square = 0.99 * self._mean_square + 0.01 * gradient * gradient
        bias_correction = (1 - 0.99**self._step_count) ** 0.5 / (1 - 0.9**self._step_count)
        step_size = self._learning_rate * bias_correction
        return np.asarray(step_size * self._mean / (np.sqrt(self._mean_square) + 1e-8))


OPTIMIZERS: dict[str, Callable[[], Optimizer]] = {"adam": Adam, "sgd": Sgd}


def get_configured_optimizer() -> Callable[[], Optimizer]:
    """Return the optimizer that this process's environment selects."""
    name = os.environ.get(OPTIMIZER_VARIABLE, "adam")
    if name not in OPTIMIZERS:
        raise InputError(f"{OPTIMIZER_VARIABLE}={name!r} is unknown: use {' or '.join(OPTIMIZERS)}")
    return OPTIMIZERS[name]
