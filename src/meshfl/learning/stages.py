"""Computations that pause between stages, so that a node can answer requests within a batch."""

from collections.abc import Generator
from typing import Literal, TypeVar

Result = TypeVar("Result")
# What the duration of the finished stage depends on: one device's fit, or the size of the batch.
Stage = Literal["fit", "batch"]
Stages = Generator[Stage, None, Result]


def run_stages(stages: Stages[Result]) -> Result:
    """Run all `stages` without a pause."""
    try:
        while True:
            next(stages)
    except StopIteration as stop:
        result: Result = stop.value
        return result
