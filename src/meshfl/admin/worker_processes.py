"""Divides the provisioning of a large fleet among the cores. No result depends on their number."""

import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from itertools import chain
from typing import TypeVar

from joblib import cpu_count

from meshfl.readings.forked_workers import map_in_forks

Result = TypeVar("Result")

# Encoding this many specs takes about ten times as long as a fork.
MIN_DEVICES_PER_WORKER = 50_000


@contextmanager
def map_in_workers(
    function: Callable[[int], Result], task_count: int, device_count: int
) -> Iterator[Iterator[Result]]:
    """Yield the results of `function` for range(task_count), which covers `device_count` devices.

    `function` may run in a forked process, so the caller must not rely on its changes to objects.
    """
    worker_count = min(cpu_count(), task_count, device_count // MIN_DEVICES_PER_WORKER)
    # The system libraries of macOS do not survive a fork.
    if worker_count < 2 or sys.platform != "linux":
        yield map(function, range(task_count))
        return

    def map_range(start: int, stop: int) -> list[Result]:
        return list(map(function, range(start, stop)))

    bounds = [task_count * worker // worker_count for worker in range(worker_count + 1)]
    with map_in_forks(worker_count, map_range, bounds[:-1], bounds[1:]) as results:
        yield chain.from_iterable(results)
