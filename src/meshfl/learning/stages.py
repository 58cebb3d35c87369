"""Computations that pause between stages, so that a node can answer requests within a batch."""

from collections.abc import Generator
from typing import TypeVar

from meshfl.learning.arrays import limit_ufunc_buffers

Result = TypeVar("Result")
Stages = Generator[None, None, Result]


def run_stages(stages: Stages[Result]) -> Result:
    """Run all `stages` without a pause."""
    try:
        while True:
            next(stages)
    except StopIteration as stop:
        result: Result = stop.value
        return result


def limit_stage_buffers(stages: Stages[Result]) -> Stages[Result]:
    """Apply limit_ufunc_buffers to each of `stages`, but not to the code between two of them."""
    while True:
        with limit_ufunc_buffers():
            try:
                next(stages)
            except StopIteration as stop:
                result: Result = stop.value
                return result
        yield
