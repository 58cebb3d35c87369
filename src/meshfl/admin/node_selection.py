"""Selects a few running nodes of a long list, at least one of them in the majority if possible.

For example, if the first 16 nodes of nodes.json respond, but lie in a district that is cut off, 16
more are tried from all over the list.
"""

import math
import time
from collections.abc import Callable, Sequence
from typing import TypeVar

GROUP_SIZE = 16
# Once one node has a result, the others get this long in all. A paused one would take 30 s.
GROUP_TIMEOUT_SECONDS = 5.0
POLL_SECONDS = 0.05

Candidate = TypeVar("Candidate")
Result = TypeVar("Result")


def select_nodes(
    candidates: Sequence[Candidate],
    reach_node: Callable[[Candidate], Result | None],
    reaches_majority: Callable[[Result], bool],
) -> list[Result]:
    """Return the results of `reach_node` that are not None, in the order of `candidates`."""
    for start in range(0, len(candidates), GROUP_SIZE):
        if results := _reach_group(candidates[start : start + GROUP_SIZE], reach_node):
            others = candidates[start + GROUP_SIZE :]
            if others and not any(map(reaches_majority, results)):
                results += _reach_group(others[:: math.ceil(len(others) / GROUP_SIZE)], reach_node)
            return results
    return []


def _reach_group(
    candidates: Sequence[Candidate], reach_node: Callable[[Candidate], Result | None]
) -> list[Result]:
    # Unlike ThreadPoolExecutor, this pool does not wait for pending requests on exit.
    from multiprocessing.pool import ThreadPool

    deadline = time.monotonic() + GROUP_TIMEOUT_SECONDS
    with ThreadPool(len(candidates)) as pool:
        tasks = [pool.apply_async(reach_node, (candidate,)) for candidate in candidates]
        while True:
            pending = [task for task in tasks if not task.ready()]
            values = (task.get() for task in tasks if task not in pending)
            results = [value for value in values if value is not None]
            if not pending or (results and time.monotonic() >= deadline):
                return results
            pending[0].wait(POLL_SECONDS)
