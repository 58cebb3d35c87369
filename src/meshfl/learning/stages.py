"""Computations that pause between stages, so that a node can answer requests within a batch."""

from collections.abc import Generator
from typing import TypeVar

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
